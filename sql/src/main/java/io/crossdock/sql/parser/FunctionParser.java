package io.crossdock.sql.parser;

import static io.crossdock.sql.syntax.SyntaxNodes.createCall;
import static io.crossdock.sql.syntax.SyntaxNodes.createConstant;
import static io.crossdock.sql.syntax.SyntaxNodes.createFunction;

import com.google.common.base.Ascii;
import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.plan.WindowCall.BoundKind;
import io.crossdock.plan.WindowCall.Exclusion;
import io.crossdock.plan.WindowCall.FrameMode;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.parser.ExpressionParser.Precedence;
import io.crossdock.sql.parser.SqlToken.Category;
import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.Construct.ConstantKind;
import io.crossdock.sql.syntax.Construct.Form;
import io.crossdock.sql.syntax.Construct.SortOrder;
import io.crossdock.sql.syntax.SyntaxNodes;
import io.crossdock.sql.syntax.TypeName;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Parses function calls: those with keywords among their arguments, aggregates and windows. */
final class FunctionParser {
  private static final Set<String> FUNCTION_SCHEMAS =
      Set.of("pg_catalog", "information_schema", "system");
  private static final Set<String> WINDOW_CLAUSE_KEYWORDS =
      Set.of("partition", "rows", "range", "groups");

  private static final List<String> INTERVAL_PARAMETERS =
      List.of("years", "months", "weeks", "days", "hours", "mins", "secs");

  private final QueryGrammar cursor;

  FunctionParser(QueryGrammar cursor) {
    this.cursor = cursor;
  }

  /** Parses a call that starts with a reserved word. */
  SqlNode parseKeywordCall() throws ParseException {
    String name = cursor.peekToken().image;
    return switch (name) {
      case "left", "right" -> parseCall(List.of(cursor.readToken().image));
      case "current_date",
          "current_user",
          "current_role",
          "session_user",
          "user",
          "current_catalog",
          "current_schema" -> {
        cursor.readToken();
        cursor.acceptTokens("(", ")");
        yield createFunction(name);
      }
      case "current_timestamp", "localtimestamp", "localtime" -> {
        cursor.readToken();
        if (!cursor.acceptTokens("(")) {
          yield createFunction(name);
        }
        DataType type =
            name.equals("localtime")
                ? DataType.TIME
                : name.equals("localtimestamp") ? DataType.TIMESTAMP : DataType.TIMESTAMPTZ;
        TypeName roundedType = new TypeName(name, type, cursor.parseUnsignedInteger());
        cursor.expectTokens(")");
        yield SyntaxNodes.createCast(createFunction(name), roundedType);
      }
      case "variadic" -> throw QueryException.createUnsupported("VARIADIC");
      case "current_time" -> throw QueryException.createUnsupported("type time with time zone");
      default -> throw new ParseException();
    };
  }

  /** Parses the part of a call that follows the function's name. */
  SqlNode parseCall(List<String> names) throws ParseException {
    String name = names.getLast();
    if (names.size() > 1 && !FUNCTION_SCHEMAS.contains(names.get(names.size() - 2))) {
      QualifiedName qualifiedName = new QualifiedName(names.get(names.size() - 2), name);
      cursor.calledNames.add(qualifiedName);
      return createCall(
          new Construct.Named(name),
          createCall(
              new Construct.QualifiedFunction(qualifiedName),
              cursor.acceptTokens("(", ")")
                  ? List.of()
                  : cursor.parseParenthesizedList(this::parseExpression)));
    }
    UnsupportedFunctions.validateName(name);
    cursor.calledNames.add(new QualifiedName(null, name));
    if (name.equals("exists")) {
      return createCall(Form.EXISTS, cursor.expressionParser.parseSubquery());
    } else if (name.equals("crossdock_describe")) {
      return createCall(Form.DESCRIPTION, cursor.expressionParser.parseSubquery());
    }
    cursor.expectTokens("(");
    SqlNode call =
        switch (name) {
          case "extract" -> parseExtract();
          case "position" -> parsePosition();
          case "substring" -> parseSubstring();
          case "overlay" -> parseOverlay();
          case "trim" -> parseTrim();
          case "json_value", "json_query", "json_exists" ->
              new JsonQueryParser(cursor).parseFunction(name);
          case "make_interval" -> parseMakeInterval();
          case "coalesce" -> createCall(Form.COALESCE, cursor.parseList(this::parseExpression));
          case "try_cast" -> {
            SqlNode value = parseExpression();
            cursor.expectTokens("as");
            yield createCall(
                new Construct.Named(name),
                createCall(
                    new Construct.TryCast(cursor.expressionParser.typeParser.parseType()), value));
          }
          case "nullif" -> {
            SqlNode value = parseExpression();
            cursor.expectTokens(",");
            yield createCall(Form.NULLIF, value, parseExpression());
          }
          case "row" -> SyntaxNodes.createRow(cursor.parseList(this::parseExpression));
          default -> null;
        };
    if (call == null) {
      DerivedAggregate derived = DerivedAggregate.findByName(name);
      return derived == null
          ? parseOrdinaryCall(name, arguments -> arguments)
          : derived
              .resultMapper()
              .apply(parseOrdinaryCall(derived.baseName(), derived.argumentMapper()));
    }
    cursor.expectTokens(")");
    return call;
  }

  private SqlNode parseExtract() throws ParseException {
    String field =
        cursor.peekToken().category == Category.STRING
            ? cursor.parseString()
            : cursor.parseIdentifier();
    cursor.expectTokens("from");
    return createFunction(
        "extract",
        createConstant(ConstantKind.STRING, Ascii.toLowerCase(field)),
        parseExpression());
  }

  private SqlNode parsePosition() throws ParseException {
    SqlNode substring = cursor.expressionParser.parseAbove(Precedence.PREDICATE);
    cursor.expectTokens("in");
    return createFunction("position", parseExpression(), substring);
  }

  private SqlNode parseSubstring() throws ParseException {
    List<SqlNode> arguments = cursor.parseList(this::parseExpression);
    if (cursor.acceptTokens("similar")) {
      arguments.add(parseExpression());
      cursor.expectTokens("escape");
      arguments.add(parseExpression());
    }
    SqlNode start = parseOptionalArgument("from");
    SqlNode length = parseOptionalArgument("for");
    if (start == null) {
      start = parseOptionalArgument("from");
    }
    if (start != null || length != null) {
      arguments.add(start == null ? createConstant(ConstantKind.NUMBER, "1") : start);
    }
    if (length != null) {
      arguments.add(length);
    }
    return createCall(new Construct.Function("substring"), arguments);
  }

  private SqlNode parseOverlay() throws ParseException {
    List<SqlNode> arguments = cursor.parseList(this::parseExpression);
    for (String keyword : List.of("placing", "from", "for")) {
      if (cursor.acceptTokens(keyword)) {
        arguments.add(parseExpression());
      }
    }
    return createCall(new Construct.Function("overlay"), arguments);
  }

  private SqlNode parseTrim() throws ParseException {
    String name =
        cursor.acceptTokens("leading")
            ? "ltrim"
            : cursor.acceptTokens("trailing") ? "rtrim" : "btrim";
    cursor.acceptTokens("both");
    List<SqlNode> arguments =
        cursor.isAt("from") ? new ArrayList<>() : cursor.parseList(this::parseExpression);
    if (cursor.acceptTokens("from")) {
      arguments.addAll(0, cursor.parseList(this::parseExpression));
    }
    return createCall(new Construct.Function(name), arguments);
  }

  /** This is the one function whose arguments are usually named. Each defaults to 0. */
  private SqlNode parseMakeInterval() throws ParseException {
    List<SqlNode> arguments =
        new ArrayList<>(
            Collections.nCopies(
                INTERVAL_PARAMETERS.size(), createConstant(ConstantKind.NUMBER, "0")));
    for (int position = 0;
        !cursor.isAt(")") && (position == 0 || cursor.acceptTokens(","));
        position++) {
      int index = position;
      if (cursor.peekToken().getNext().matches("=>") || cursor.peekToken().getNext().matches(":")) {
        index = INTERVAL_PARAMETERS.indexOf(cursor.parseIdentifier());
        if (cursor.readToken().matches(":")) {
          cursor.expectTokens("=");
        }
      }
      if (index < 0 || index >= arguments.size()) {
        throw new QueryException(
            SqlState.UNDEFINED_FUNCTION,
            "function make_interval has the parameters " + INTERVAL_PARAMETERS);
      }
      arguments.set(index, parseExpression());
    }
    return createCall(new Construct.Function("make_interval"), arguments);
  }

  private SqlNode parseOrdinaryCall(String name, UnaryOperator<List<SqlNode>> argumentMapper)
      throws ParseException {
    boolean isDistinct = cursor.acceptTokens("distinct");
    cursor.acceptTokens("all");

    boolean hasStar = !isDistinct && cursor.acceptTokens("*");
    List<SqlNode> arguments =
        hasStar || cursor.isAt(")")
            ? new ArrayList<>()
            : cursor.expressionParser.lambdaParser.parseArguments(name);
    arguments = argumentMapper.apply(arguments);
    List<SqlNode> sortItems = parseSortItems();
    boolean ignoresNulls = parseNullTreatment();
    cursor.expectTokens(")");
    boolean isWithinGroup = sortItems.isEmpty() && cursor.acceptTokens("within", "group", "(");
    if (isWithinGroup) {
      arguments =
          arguments.stream()
              .<SqlNode>map(argument -> createCall(Form.DIRECT_ARGUMENT, argument))
              .toList();
      sortItems = cursor.OrderBy(true);
      cursor.expectTokens(")");
    }
    SqlNode filter = null;
    if (cursor.acceptTokens("filter", "(")) {
      cursor.expectTokens("where");
      filter = parseExpression();
      cursor.expectTokens(")");
    }
    ignoresNulls |= parseNullTreatment();

    if (isWithinGroup && HypotheticalAggregates.hasFunction(name)) {
      return HypotheticalAggregates.expandCall(name, arguments, sortItems, filter);
    }
    boolean isAggregate = name.equals("grouping") || AggregateRegistry.isAggregate(name);
    if (!isAggregate && (isDistinct || hasStar || !sortItems.isEmpty() || filter != null)) {
      throw isWithinGroup
          ? QueryException.createUnsupported("ordered-set aggregate " + name)
          : new QueryException(SqlState.WRONG_OBJECT_TYPE, name + " is not an aggregate function");
    }
    List<SqlNode> operands = new ArrayList<>(arguments);
    sortItems.forEach(item -> operands.add(SyntaxNodes.getSortKey(item)));
    if (filter != null) {
      operands.add(filter);
    }
    if (cursor.acceptTokens("over")) {
      if (!sortItems.isEmpty()) {
        throw QueryException.createUnsupported("ORDER BY in the arguments of a window function");
      }
      operands.add(
          cursor.isAt("(")
              ? parseWindow()
              : createCall(
                  new Construct.WindowSpecification(cursor.parseIdentifier(), 0, List.of(), null)));
      return createCall(
          new Construct.WindowFunction(
              name, arguments.size(), isDistinct, filter != null, ignoresNulls),
          operands);
    } else if (ignoresNulls) {
      throw TokenCursor.createSyntaxError("IGNORE NULLS requires an OVER clause");
    } else if (isAggregate) {
      return createCall(
          new Construct.Aggregate(
              name,
              arguments.size(),
              isDistinct,
              getSortOrders(sortItems),
              isWithinGroup,
              filter != null),
          operands);
    }
    if (name.matches("jsonb?_each(_text)?")) {
      return createJsonMembers(name, arguments);
    }
    SqlNode expansion = CatalogMacros.expandFunction(name, arguments);
    if (expansion != null) {
      return expansion;
    }
    TypeName type = arguments.size() == 1 ? TypeParser.findSimpleType(name) : null;
    return type != null
        ? createCall(
            new Construct.Named(type.name()), SyntaxNodes.createCast(arguments.getFirst(), type))
        : createCall(new Construct.Function(name), arguments);
  }

  /** Returns the rows of {@code json_each}, as two set-returning functions in lockstep. */
  private static SqlNode createJsonMembers(String name, List<SqlNode> arguments) {
    List<SqlNode> operands =
        name.startsWith("jsonb") && arguments.size() == 1
            ? List.of(createFunction("jsonb", arguments.getFirst()))
            : arguments;
    SqlNode values =
        createCall(
            new Construct.Function(
                name.endsWith("_text") ? "json_values_text_array" : "json_values_array"),
            operands);
    return createCall(
        new Construct.Named(name),
        createCall(
            new Construct.Row(List.of("key", "value"), true),
            createCall(new Construct.Function("json_object_keys"), operands),
            createFunction("unnest", values)));
  }

  private boolean parseNullTreatment() {
    return !cursor.acceptTokens("respect", "nulls") && cursor.acceptTokens("ignore", "nulls");
  }

  /** Parses a window specification in parentheses. */
  SqlNode parseWindow() throws ParseException {
    cursor.expectTokens("(");
    String baseName =
        cursor.peekToken().isIdentifier()
                && !WINDOW_CLAUSE_KEYWORDS.contains(cursor.peekToken().getKeyword())
            ? cursor.parseIdentifier()
            : null;
    List<SqlNode> operands =
        cursor.acceptTokens("partition", "by")
            ? cursor.parseList(this::parseExpression)
            : new ArrayList<>();
    int partitionKeyCount = operands.size();
    List<SqlNode> sortItems = parseSortItems();
    sortItems.forEach(item -> operands.add(SyntaxNodes.getSortKey(item)));
    Construct.Frame frame = cursor.isAt(")") ? null : parseFrame(operands);
    cursor.expectTokens(")");
    return createCall(
        new Construct.WindowSpecification(
            baseName, partitionKeyCount, getSortOrders(sortItems), frame),
        operands);
  }

  /** Parses a frame and appends its offsets to {@code operands}. */
  private Construct.Frame parseFrame(List<SqlNode> operands) throws ParseException {
    FrameMode mode =
        switch (cursor.peekToken().getKeyword()) {
          case "rows" -> FrameMode.ROWS;
          case "range" -> FrameMode.RANGE;
          case "groups" -> FrameMode.GROUPS;
          default -> throw new ParseException();
        };
    cursor.readToken();
    boolean hasEnd = cursor.acceptTokens("between");
    BoundKind start = parseBound(operands);
    BoundKind end = BoundKind.CURRENT_ROW;
    if (hasEnd) {
      cursor.expectTokens("and");
      end = parseBound(operands);
    }
    if (start == BoundKind.UNBOUNDED_FOLLOWING
        || end == BoundKind.UNBOUNDED_PRECEDING
        || start.compareTo(end) > 0) {
      throw new QueryException(
          SqlState.WINDOWING_ERROR,
          "frame cannot start at %s and end at %s".formatted(start, end).replace('_', ' '));
    }
    Exclusion exclusion =
        cursor.acceptTokens("exclude", "current", "row")
            ? Exclusion.CURRENT_ROW
            : cursor.acceptTokens("exclude", "group")
                ? Exclusion.GROUP
                : cursor.acceptTokens("exclude", "ties") ? Exclusion.TIES : Exclusion.NO_OTHERS;
    cursor.acceptTokens("exclude", "no", "others");
    return new Construct.Frame(mode, start, end, exclusion);
  }

  private BoundKind parseBound(List<SqlNode> operands) throws ParseException {
    if (cursor.acceptTokens("current", "row")) {
      return BoundKind.CURRENT_ROW;
    }
    boolean isUnbounded = cursor.acceptTokens("unbounded");
    if (!isUnbounded) {
      operands.add(parseExpression());
    }
    if (cursor.acceptTokens("preceding")) {
      return isUnbounded ? BoundKind.UNBOUNDED_PRECEDING : BoundKind.PRECEDING;
    }
    cursor.expectTokens("following");
    return isUnbounded ? BoundKind.UNBOUNDED_FOLLOWING : BoundKind.FOLLOWING;
  }

  private List<SqlNode> parseSortItems() throws ParseException {
    return cursor.isAt("order") ? cursor.OrderBy(true) : List.of();
  }

  private @Nullable SqlNode parseOptionalArgument(String keyword) throws ParseException {
    return cursor.acceptTokens(keyword) ? parseExpression() : null;
  }

  private SqlNode parseExpression() throws ParseException {
    return cursor.expressionParser.parseExpression();
  }

  private static List<SortOrder> getSortOrders(List<SqlNode> sortItems) {
    return sortItems.stream().map(SyntaxNodes::getSortOrder).toList();
  }
}
