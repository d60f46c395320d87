package io.crossdock.sql.parser;

import static io.crossdock.sql.syntax.SyntaxNodes.createCall;
import static io.crossdock.sql.syntax.SyntaxNodes.createConstant;
import static io.crossdock.sql.syntax.SyntaxNodes.createFunction;

import com.google.common.primitives.Ints;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.parser.SqlToken.Category;
import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.Construct.Constant;
import io.crossdock.sql.syntax.Construct.ConstantKind;
import io.crossdock.sql.syntax.Construct.Form;
import io.crossdock.sql.syntax.ConstructCall;
import io.crossdock.sql.syntax.SyntaxNodes;
import io.crossdock.sql.syntax.TypeName;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlParserPos;

/** Parses scalar expressions by precedence climbing, with PostgreSQL's operator precedence. */
final class ExpressionParser {
  /** The precedence levels, from the lowest. */
  enum Precedence {
    NONE,
    OR,
    AND,
    NOT,
    IS,
    COMPARISON,
    PREDICATE,
    OTHER_OPERATOR,
    ADDITIVE,
    MULTIPLICATIVE,
    POWER,
    TIME_ZONE,
    COLLATE,
    SIGN
  }

  private static final int MAX_PARAMETER_NUMBER = 65_535;
  private static final Set<String> PREDICATE_KEYWORDS =
      Set.of("between", "in", "like", "ilike", "similar");
  private static final Set<String> CODE_POINT_COLLATIONS =
      Set.of("C", "POSIX", "default", "ucs_basic");

  private static final Map<String, String> PREFIX_OPERATOR_FUNCTIONS =
      Map.of("@", "abs", "||/", "cbrt");

  private final QueryGrammar cursor;
  final TypeParser typeParser;
  final FunctionParser functionParser;
  final LambdaParser lambdaParser;
  IntFunction<SqlNode> parameterFactory = number -> createCall(new Construct.Parameter(number));
  private int parameterCount;

  ExpressionParser(QueryGrammar cursor) {
    this.cursor = cursor;
    typeParser = new TypeParser(cursor);
    functionParser = new FunctionParser(cursor);
    lambdaParser = new LambdaParser(cursor);
  }

  /** Returns the highest parameter number since the last call. */
  int takeParameterCount() {
    int count = parameterCount;
    parameterCount = 0;
    return count;
  }

  SqlNode parseExpression() throws ParseException {
    return parseAbove(Precedence.NONE);
  }

  /** Parses an expression whose infix operators all bind more tightly than {@code limit}. */
  SqlNode parseAbove(Precedence limit) throws ParseException {
    cursor.enterNesting();
    SqlNode left = parsePrefix();
    for (Precedence precedence = getInfixPrecedence();
        precedence.compareTo(limit) > 0;
        precedence = getInfixPrecedence()) {
      left = parseInfix(left, precedence);
    }
    cursor.exitNesting();
    return left;
  }

  SqlNode parseSubquery() throws ParseException {
    return createCall(Form.QUERY, cursor.parseParenthesizedQuery());
  }

  private Precedence getInfixPrecedence() {
    SqlToken token = cursor.peekToken();
    return switch (token.getKeyword()) {
      case "or" -> Precedence.OR;
      case "and" -> Precedence.AND;
      case "is", "isnull", "notnull" -> Precedence.IS;
      case "=", "<>", "<", "<=", ">", ">=", "overlaps" -> Precedence.COMPARISON;
      case "between", "in", "like", "ilike" -> Precedence.PREDICATE;
      case "similar" -> token.getNext().matches("to") ? Precedence.PREDICATE : Precedence.NONE;
      case "not" ->
          PREDICATE_KEYWORDS.contains(token.getNext().getKeyword())
              ? Precedence.PREDICATE
              : Precedence.NONE;
      case "+", "-" -> Precedence.ADDITIVE;
      case "*", "/", "%" -> Precedence.MULTIPLICATIVE;
      case "^" -> Precedence.POWER;
      case "at" -> {
        cursor.refuseTokens("at", "local");
        yield cursor.isAt("at", "time", "zone") ? Precedence.TIME_ZONE : Precedence.NONE;
      }
      case "collate" -> Precedence.COLLATE;
      case "operator" -> cursor.isAt("operator", "(") ? Precedence.OTHER_OPERATOR : Precedence.NONE;
      case "=>" -> throw QueryException.createUnsupported("named arguments");
      default -> token.category == Category.OPERATOR ? Precedence.OTHER_OPERATOR : Precedence.NONE;
    };
  }

  private SqlNode parseInfix(SqlNode left, Precedence precedence) throws ParseException {
    return switch (precedence) {
      case OR, AND -> {
        List<SqlNode> terms = new ArrayList<>(List.of(left));
        while (cursor.acceptTokens(precedence == Precedence.OR ? "or" : "and")) {
          terms.add(parseAbove(precedence));
        }
        yield createCall(precedence == Precedence.OR ? Form.OR : Form.AND, terms);
      }
      case IS -> parseTest(left);
      case PREDICATE -> parsePredicate(left);
      case TIME_ZONE -> {
        cursor.expectTokens("at", "time", "zone");
        yield createFunction("timezone", parseAbove(precedence), left);
      }
      case COLLATE -> {
        cursor.readToken();
        String collation = cursor.parseQualifiedName().name();
        if (!CODE_POINT_COLLATIONS.contains(collation)) {
          throw QueryException.createUnsupported("collation \"" + collation + "\"");
        }
        yield left instanceof SqlIdentifier ? createCall(Form.COLLATE, left) : left;
      }
      default -> parseOperatorCall(left, precedence);
    };
  }

  private SqlNode parseOperatorCall(SqlNode left, Precedence precedence) throws ParseException {
    if (cursor.isAt("overlaps")) {
      return parseOverlaps(left);
    }
    String operator = parseOperatorName();
    if (isAtQuantifier()) {
      return parseQuantified(left, operator, false);
    }
    SqlNode call = CatalogMacros.createOperatorCall(operator, left, parseAbove(precedence));
    if (precedence == Precedence.COMPARISON && getInfixPrecedence() == precedence) {
      throw new ParseException();
    }
    return call;
  }

  private SqlNode parseOverlaps(SqlNode left) throws ParseException {
    cursor.expectTokens("overlaps");
    List<SqlNode> operands = new ArrayList<>();
    for (SqlNode period : List.of(left, parsePrimary())) {
      if (!(period instanceof ConstructCall row
          && row.getConstruct() instanceof Construct.Row
          && row.operandCount() == 2)) {
        throw TokenCursor.createSyntaxError("each operand of OVERLAPS must be a row of two values");
      }
      operands.addAll(row.getOperandList());
    }
    return createCall(Form.OVERLAPS, operands);
  }

  private String parseOperatorName() throws ParseException {
    boolean isQualified = cursor.acceptTokens("operator", "(");
    if (isQualified) {
      cursor.acceptTokens("pg_catalog", ".");
    }
    String name = cursor.readToken().image;
    if (isQualified) {
      cursor.expectTokens(")");
    }
    return switch (name) {
      case "~~" -> "like";
      case "~~*" -> "ilike";
      case "!~~" -> "not like";
      case "!~~*" -> "not ilike";
      default -> name;
    };
  }

  private SqlNode parseTest(SqlNode operand) throws ParseException {
    if (!cursor.acceptTokens("is")) {
      return createCall(
          cursor.readToken().matches("isnull") ? Form.IS_NULL : Form.IS_NOT_NULL, operand);
    }
    boolean isNegated = cursor.acceptTokens("not");
    if (cursor.acceptTokens("null")) {
      return createCall(isNegated ? Form.IS_NOT_NULL : Form.IS_NULL, operand);
    } else if (cursor.acceptTokens("distinct", "from")) {
      return negateIf(
          !isNegated, createCall(Form.NOT_DISTINCT, operand, parseAbove(Precedence.IS)));
    }
    Form test =
        switch (cursor.peekToken().getKeyword()) {
          case "true" -> Form.IS_TRUE;
          case "false" -> Form.IS_FALSE;
          case "unknown" -> Form.IS_UNKNOWN;
          case "json" -> throw QueryException.createUnsupported("IS JSON");
          case "normalized", "nfc", "nfd", "nfkc", "nfkd" ->
              throw QueryException.createUnsupported("IS NORMALIZED");
          default -> throw new ParseException();
        };
    cursor.readToken();
    return negateIf(isNegated, createCall(test, operand));
  }

  private SqlNode parsePredicate(SqlNode value) throws ParseException {
    boolean isNegated = cursor.acceptTokens("not");
    String keyword = cursor.readToken().image;
    if (keyword.equals("between")) {
      Form form = cursor.acceptTokens("symmetric") ? Form.BETWEEN_SYMMETRIC : Form.BETWEEN;
      cursor.acceptTokens("asymmetric");
      SqlNode lowerBound = parseAbove(Precedence.NOT);
      cursor.expectTokens("and");
      return negateIf(
          isNegated, createCall(form, value, lowerBound, parseAbove(Precedence.PREDICATE)));
    } else if (keyword.equals("in")) {
      return negateIf(
          isNegated,
          cursor.isAtQuery()
              ? createCall(new Construct.Quantified("=", false), value, parseSubquery())
              : createCall(
                  Form.IN,
                  value,
                  SyntaxNodes.createValueList(
                      cursor.parseParenthesizedList(this::parseExpression))));
    } else if (keyword.equals("similar")) {
      cursor.expectTokens("to");
      keyword = "similar_to";
    } else if (isAtQuantifier()) {
      return parseQuantified(value, keyword, isNegated);
    }
    List<SqlNode> operands = new ArrayList<>(List.of(value, parseAbove(Precedence.PREDICATE)));
    if (cursor.acceptTokens("escape")) {
      operands.add(parseAbove(Precedence.PREDICATE));
    }
    return negateIf(isNegated, createCall(new Construct.Operator(keyword), operands));
  }

  private boolean isAtQuantifier() {
    return cursor.isAt("any") || cursor.isAt("some") || cursor.isAt("all");
  }

  private SqlNode parseQuantified(SqlNode value, String operator, boolean isNegated)
      throws ParseException {
    Construct construct =
        new Construct.Quantified(
            isNegated ? "not " + operator : operator, cursor.readToken().matches("all"));
    SqlNode operand = cursor.isAtQuery() ? parseSubquery() : parseParenthesized();
    // ANY (ARRAY(query)) is ANY (query), which runs as a join that can spill.
    return createCall(
        construct,
        value,
        SyntaxNodes.findConstruct(operand) == Form.ARRAY_SUBQUERY
                && !(SyntaxNodes.findConstruct(value) instanceof Construct.Row)
            ? ((SqlCall) operand).operand(0)
            : operand);
  }

  private SqlNode parsePrefix() throws ParseException {
    if (cursor.acceptTokens("not")) {
      return createCall(Form.NOT, parseAbove(Precedence.NOT));
    } else if (cursor.isAt("-") || cursor.isAt("+")) {
      String sign = cursor.readToken().image;
      SqlNode operand = parseAbove(Precedence.SIGN);
      if (sign.equals("-")
          && SyntaxNodes.findConstruct(operand) instanceof Constant number
          && number.kind() == ConstantKind.NUMBER) {
        return createConstant(
            ConstantKind.NUMBER,
            number.text().startsWith("-") ? number.text().substring(1) : "-" + number.text());
      }
      return createCall(new Construct.Operator(sign), operand);
    } else if (cursor.peekToken().category == Category.OPERATOR
        && getInfixPrecedence() == Precedence.OTHER_OPERATOR) {
      String operator = cursor.readToken().image;
      return createCall(
          new Construct.Operator(PREFIX_OPERATOR_FUNCTIONS.getOrDefault(operator, operator)),
          parseAbove(Precedence.OTHER_OPERATOR));
    }
    return parsePostfix(parsePrimary());
  }

  private SqlNode parsePostfix(SqlNode operand) throws ParseException {
    while (true) {
      if (cursor.acceptTokens("::")) {
        operand = typeParser.parseCast(operand);
      } else if (cursor.acceptTokens("[")) {
        operand = parseSubscripts(operand);
      } else if (cursor.acceptTokens(".")) {
        if (cursor.acceptTokens("*")) {
          return createCall(Form.ALL_FIELDS, operand);
        }
        operand = createCall(new Construct.Field(cursor.parseLabel()), operand);
      } else {
        return operand;
      }
    }
  }

  /** If one of consecutive subscripts is a slice, all are, and {@code [n]} means {@code [1:n]}. */
  private SqlNode parseSubscripts(SqlNode array) throws ParseException {
    List<SqlNode> operands = new ArrayList<>(List.of(array));
    boolean isSlice = false;
    do {
      SqlNode first = createConstant(ConstantKind.NUMBER, "1");
      SqlNode last = cursor.isAt(":") ? first : parseExpression();
      if (cursor.acceptTokens(":")) {
        isSlice = true;
        first = last;
        last =
            cursor.isAt("]")
                ? createConstant(ConstantKind.NUMBER, Integer.toString(Integer.MAX_VALUE))
                : parseExpression();
      }
      cursor.expectTokens("]");
      operands.addAll(List.of(first, last));
    } while (cursor.acceptTokens("["));
    if (isSlice) {
      return createCall(Form.SUBSCRIPT, operands);
    }
    SqlNode element = array;
    for (int i = 2; i < operands.size(); i += 2) {
      element = createCall(Form.SUBSCRIPT, element, operands.get(i));
    }
    return element;
  }

  private SqlNode parsePrimary() throws ParseException {
    return switch (cursor.peekToken().category) {
      case NUMBER -> createConstant(ConstantKind.NUMBER, cursor.readToken().image);
      case STRING -> parseStringConstant();
      case PARAMETER -> parseParameter();
      case WORD, QUOTED_IDENTIFIER ->
          typeParser.isAtTypedLiteral() ? typeParser.parseTypedLiteral() : parseColumnOrCall();
      case RESERVED_WORD -> parseKeywordExpression();
      case PUNCTUATION ->
          cursor.isAtQuery()
              ? createCall(Form.SCALAR_SUBQUERY, parseSubquery())
              : parseParenthesized();
      case OPERATOR, END -> throw new ParseException();
    };
  }

  private SqlNode parseParenthesized() throws ParseException {
    List<SqlNode> elements = cursor.parseParenthesizedList(this::parseExpression);
    return elements.size() == 1 ? elements.getFirst() : SyntaxNodes.createRow(elements);
  }

  private SqlNode parseParameter() {
    String text = cursor.readToken().image;
    Integer number = Ints.tryParse(text.substring(1));
    if (number == null || number < 1 || number > MAX_PARAMETER_NUMBER) {
      throw new QueryException(SqlState.UNDEFINED_PARAMETER, "there is no parameter " + text);
    }
    parameterCount = Math.max(parameterCount, number);
    return parameterFactory.apply(number);
  }

  /** A string with the prefix N is a BPCHAR. */
  private SqlNode parseStringConstant() {
    SqlToken token = cursor.readToken();
    SqlNode constant = createConstant(ConstantKind.STRING, token.image);
    return cursor.sourceText.regionMatches(true, token.startOffset, "n", 0, 1)
        ? SyntaxNodes.createCast(
            constant, new TypeName("bpchar", DataType.BPCHAR, TypeName.NO_MODIFIER))
        : constant;
  }

  private SqlNode parseColumnOrCall() throws ParseException {
    List<String> names = new ArrayList<>(List.of(cursor.parseIdentifier()));
    while (cursor.acceptTokens(".")) {
      if (cursor.acceptTokens("*")) {
        // Calcite spells a star as an empty name.
        names.add("");
        return createIdentifier(names);
      }
      names.add(cursor.parseLabel());
    }
    if (cursor.isAt("(")) {
      return functionParser.parseCall(names);
    }
    SqlNode parameter = lambdaParser.findParameter(names);
    return parameter != null ? parameter : createIdentifier(names);
  }

  /** Omits the database of {@code database.schema.table.column}. */
  private static SqlNode createIdentifier(List<String> names) {
    boolean hasDatabase = names.size() >= 4 && names.getFirst().equals(QualifiedName.DATABASE_NAME);
    return new SqlIdentifier(names.subList(hasDatabase ? 1 : 0, names.size()), SqlParserPos.ZERO);
  }

  private SqlNode parseKeywordExpression() throws ParseException {
    String keyword = cursor.peekToken().image;
    if (cursor.acceptTokens("null")) {
      return SyntaxNodes.createNull();
    } else if (cursor.acceptTokens("true") || cursor.acceptTokens("false")) {
      return createConstant(ConstantKind.BOOLEAN, keyword);
    } else if (Keywords.isAllOutputs(cursor.getPreviousToken(), cursor.peekToken())) {
      cursor.readToken();
      return createCall(Form.ALL_OUTPUTS);
    } else if (cursor.acceptTokens("default")) {
      return createCall(Form.DEFAULT);
    } else if (cursor.acceptTokens("case")) {
      return parseCase();
    } else if (cursor.acceptTokens("array")) {
      return cursor.isAt("(") ? createCall(Form.ARRAY_SUBQUERY, parseSubquery()) : parseArray();
    } else if (cursor.acceptTokens("cast", "(")) {
      SqlNode operand = parseExpression();
      cursor.expectTokens("as");
      SqlNode cast = typeParser.parseCast(operand);
      cursor.expectTokens(")");
      return cast;
    }
    return functionParser.parseKeywordCall();
  }

  private SqlNode parseCase() throws ParseException {
    List<SqlNode> operands = new ArrayList<>();
    boolean isSimple = !cursor.isAt("when");
    if (isSimple) {
      operands.add(parseExpression());
    }
    do {
      cursor.expectTokens("when");
      operands.add(parseExpression());
      cursor.expectTokens("then");
      operands.add(parseExpression());
    } while (cursor.isAt("when"));
    operands.add(cursor.acceptTokens("else") ? parseExpression() : SyntaxNodes.createNull());
    cursor.expectTokens("end");
    return createCall(isSimple ? Form.SIMPLE_CASE : Form.CASE, operands);
  }

  private SqlNode parseArray() throws ParseException {
    cursor.enterNesting();
    cursor.expectTokens("[");
    List<SqlNode> elements =
        cursor.isAt("]")
            ? List.of()
            : cursor.parseList(() -> cursor.isAt("[") ? parseArray() : parseExpression());
    cursor.expectTokens("]");
    cursor.exitNesting();
    return createCall(Form.ARRAY, elements);
  }

  private static SqlNode negateIf(boolean isNegated, SqlNode condition) {
    return isNegated ? createCall(Form.NOT, condition) : condition;
  }
}
