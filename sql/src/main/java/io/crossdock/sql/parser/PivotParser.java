package io.crossdock.sql.parser;

import static io.crossdock.sql.syntax.SyntaxNodes.addAlias;
import static io.crossdock.sql.syntax.SyntaxNodes.createCall;
import static io.crossdock.sql.syntax.SyntaxNodes.createConstant;
import static io.crossdock.sql.syntax.SyntaxNodes.createIdentifier;

import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.Construct.ConstantKind;
import io.crossdock.sql.syntax.Construct.Form;
import io.crossdock.sql.syntax.ConstructCall;
import io.crossdock.sql.syntax.Queries;
import io.crossdock.sql.syntax.SyntaxNodes;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;

/** Parses PIVOT into filtered aggregates, and UNPIVOT into an unnest of the groups of columns. */
final class PivotParser {
  private static final String INDEX_COLUMN = "*UNPIVOT INDEX*";

  /** A tuple of the IN list, and the name of its column or row. */
  private record Choice(List<SqlNode> values, String name) {}

  private record Measure(SqlNode value, @Nullable String alias) {}

  private final QueryGrammar cursor;

  PivotParser(QueryGrammar cursor) {
    this.cursor = cursor;
  }

  /** The words are not reserved. Unlike the column names of an alias, the clause has a FOR. */
  boolean isAtClause() {
    if (cursor.isAt("unpivot", "include", "nulls") || cursor.isAt("unpivot", "exclude", "nulls")) {
      return true;
    } else if (!cursor.isAt("pivot", "(") && !cursor.isAt("unpivot", "(")) {
      return false;
    }
    SqlToken opening = cursor.peekToken().getNext();
    for (SqlToken token = opening;
        opening.closingToken != null && !token.equals(opening.closingToken);
        token = token.getNext()) {
      if (token.matches("for")) {
        return true;
      }
    }
    return false;
  }

  /** Returns the query of the clause over the FROM item {@code input}. */
  SqlNode parseClause(SqlNode input) throws ParseException {
    SqlNode query = cursor.readToken().matches("pivot") ? parsePivot(input) : parseUnpivot(input);
    cursor.expectTokens(")");
    return query;
  }

  private SqlNode parsePivot(SqlNode input) throws ParseException {
    cursor.expectTokens("(");
    List<Measure> measures =
        cursor.parseList(() ->
            new Measure(
                refuseRepetition(cursor.expressionParser.parseExpression()), parseOptionalAlias()));
    if (measures.stream().filter(measure -> measure.alias() == null).count() > 1) {
      throw TokenCursor.createSyntaxError("each of several aggregates of PIVOT requires an alias");
    }
    cursor.expectTokens("for");
    List<SqlNode> keys = parseTuple();
    List<Choice> choices = parseChoices(keys.size());
    if (cursor.isAt("for") || cursor.peekToken().isIdentifier()) {
      throw QueryException.createUnsupported("PIVOT with several IN lists");
    }
    List<SqlNode> items = new ArrayList<>();
    if (cursor.acceptTokens("group", "by")) {
      items.addAll(cursor.parseList(cursor::SimpleIdentifier));
    } else {
      Set<List<String>> usedNames = new LinkedHashSet<>();
      Stream.concat(keys.stream(), measures.stream().map(Measure::value))
          .forEach(value -> collectColumnNames(value, input, usedNames));
      items.add(createStar(List.copyOf(usedNames)));
    }
    for (Choice choice : choices) {
      SqlNode condition =
          createCall(
              Form.AND,
              IntStream.range(0, keys.size())
                  .mapToObj(i -> createCall(Form.NOT_DISTINCT, keys.get(i), choice.values().get(i)))
                  .toList());
      for (Measure measure : measures) {
        if (!SyntaxNodes.containsConstruct(
            measure.value(), Construct.Aggregate.class::isInstance)) {
          throw new QueryException(
              SqlState.GROUPING_ERROR, "each value of PIVOT must have an aggregate function");
        }
        items.add(
            addAlias(
                filterAggregates(measure.value(), condition),
                choice.name() + (measure.alias() == null ? "" : "_" + measure.alias())));
      }
    }
    SqlSelect select = Queries.createSelect(items, input);
    select.setGroupBy(Queries.createList(List.of(createCall(Form.ALL_OUTPUTS))));
    return select;
  }

  /** In {@code a.b}, the column is {@code a} unless that can name a FROM item. */
  private static void collectColumnNames(SqlNode node, SqlNode input, Set<List<String>> names) {
    if (node instanceof SqlIdentifier identifier) {
      boolean isQualified =
          !identifier.isSimple()
              && (input instanceof SqlJoin
                  || SyntaxNodes.getAlias(input).equals(identifier.names.getFirst()));
      names.add(identifier.names.subList(0, isQualified ? 2 : 1));
    } else {
      ((SqlCall) node)
          .getOperandList()
          .forEach(operand -> collectColumnNames(operand, input, names));
    }
  }

  private static SqlNode filterAggregates(SqlNode node, SqlNode condition) {
    if (!(node instanceof ConstructCall call)) {
      return node;
    }
    List<SqlNode> operands = new ArrayList<>(call.getOperandList());
    if (!(call.getConstruct() instanceof Construct.Aggregate aggregate)) {
      operands.replaceAll(operand -> filterAggregates(operand, condition));
      return createCall(call.getConstruct(), operands);
    }
    operands.add(
        aggregate.hasFilter() ? createCall(Form.AND, condition, operands.removeLast()) : condition);
    return createCall(
        new Construct.Aggregate(
            aggregate.name(),
            aggregate.argumentCount(),
            aggregate.isDistinct(),
            aggregate.sortOrders(),
            aggregate.isWithinGroup(),
            true),
        operands);
  }

  private SqlNode parseUnpivot(SqlNode input) throws ParseException {
    boolean includesNulls = cursor.acceptTokens("include", "nulls");
    cursor.acceptTokens("exclude", "nulls");
    cursor.expectTokens("(");
    List<String> valueNames =
        cursor.isAt("(") ? cursor.parseColumnNames() : List.of(cursor.parseIdentifier());
    cursor.expectTokens("for");
    String labelName = cursor.parseIdentifier();
    List<Choice> choices = parseChoices(valueNames.size());
    List<List<String>> excludedNames = new ArrayList<>(List.of(List.of(INDEX_COLUMN)));
    for (Choice choice : choices) {
      for (SqlNode value : choice.values()) {
        if (!(value instanceof SqlIdentifier column && column.isSimple())) {
          throw TokenCursor.createSyntaxError(
              "the IN list of UNPIVOT must have unqualified column names");
        }
        excludedNames.add(column.names);
      }
    }
    SqlNode indexes =
        SyntaxNodes.createFunction(
            "unnest",
            createCall(
                Form.ARRAY,
                IntStream.range(0, choices.size()).mapToObj(PivotParser::createNumber).toList()));
    SqlNode repeatedRows =
        Queries.createSelect(
            List.of(SqlIdentifier.star(SqlParserPos.ZERO), addAlias(indexes, INDEX_COLUMN)), input);
    List<SqlNode> items = new ArrayList<>(List.of(createStar(excludedNames)));
    items.add(
        addAlias(
            selectByIndex(choices, choice -> createConstant(ConstantKind.STRING, choice.name())),
            labelName));
    for (String name : valueNames) {
      items.add(
          addAlias(
              selectByIndex(choices, choice -> choice.values().get(valueNames.indexOf(name))),
              name));
    }
    SqlSelect select = Queries.createSelect(items, addAlias(repeatedRows, "*UNPIVOT*"));
    if (!includesNulls) {
      select.setWhere(
          selectByIndex(
              choices,
              choice ->
                  createCall(
                      Form.OR,
                      choice.values().stream()
                          .map(value -> createCall(Form.NOT, createCall(Form.IS_NULL, value)))
                          .toList())));
    }
    return select;
  }

  private static SqlNode selectByIndex(
      List<Choice> choices, Function<Choice, SqlNode> valueFactory) {
    List<SqlNode> operands = new ArrayList<>(List.of(createIdentifier(INDEX_COLUMN)));
    for (int i = 0; i < choices.size(); i++) {
      operands.add(createNumber(i));
      operands.add(valueFactory.apply(choices.get(i)));
    }
    operands.add(SyntaxNodes.createNull());
    return createCall(Form.SIMPLE_CASE, operands);
  }

  private List<Choice> parseChoices(int valueCount) throws ParseException {
    cursor.expectTokens("in");
    if (cursor.isAtQuery() || cursor.isAt("(", "any")) {
      throw QueryException.createUnsupported("PIVOT or UNPIVOT without a list of values");
    }
    return cursor.parseParenthesizedList(() -> {
      List<SqlNode> values = parseTuple();
      if (values.size() != valueCount) {
        throw TokenCursor.createSyntaxError(
            "each item of the IN list must have %d values, not %d"
                .formatted(valueCount, values.size()));
      }
      String alias = parseOptionalAlias();
      return new Choice(
          values,
          alias != null
              ? alias
              : values.stream().map(PivotParser::formatName).collect(Collectors.joining("_")));
    });
  }

  private static String formatName(SqlNode value) {
    if (value instanceof SqlIdentifier column) {
      return column.names.getLast();
    } else if (SyntaxNodes.findConstruct(value) instanceof Construct.Constant constant
        && !constant.text().isEmpty()) {
      return constant.text();
    }
    throw TokenCursor.createSyntaxError(
        "NULL, an empty string or an expression in the IN list requires an alias");
  }

  private List<SqlNode> parseTuple() throws ParseException {
    TokenCursor.ElementParser<SqlNode> parser =
        () ->
            refuseRepetition(
                cursor.expressionParser.parseAbove(ExpressionParser.Precedence.PREDICATE));
    return cursor.isAt("(")
        ? cursor.parseParenthesizedList(parser)
        : List.of(parser.parseElement());
  }

  /** Each column of the result has its own copy of {@code value}. */
  private static SqlNode refuseRepetition(SqlNode value) {
    if (SyntaxNodes.mayBeVolatile(value)) {
      throw QueryException.createUnsupported("a subquery or volatile function in PIVOT");
    }
    return value;
  }

  private @Nullable String parseOptionalAlias() throws ParseException {
    if (!cursor.acceptTokens("as") && !cursor.peekToken().isIdentifier()) {
      return null;
    }
    return cursor.peekToken().category == SqlToken.Category.STRING
        ? cursor.parseString()
        : cursor.parseLabel();
  }

  private static SqlNode createStar(List<List<String>> excludedNames) {
    return createCall(new Construct.ModifiedStar(List.of(), excludedNames, List.of(), Map.of()));
  }

  private static SqlNode createNumber(int value) {
    return createConstant(ConstantKind.NUMBER, Integer.toString(value));
  }
}
