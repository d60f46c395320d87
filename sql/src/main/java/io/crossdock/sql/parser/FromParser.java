package io.crossdock.sql.parser;

import static io.crossdock.sql.syntax.SyntaxNodes.addAlias;
import static io.crossdock.sql.syntax.SyntaxNodes.createCall;
import static io.crossdock.sql.syntax.SyntaxNodes.createIdentifier;
import static org.apache.calcite.sql.parser.SqlParserPos.ZERO;

import io.crossdock.sql.ForeignName;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.syntax.AliasedJoin;
import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.Construct.Form;
import io.crossdock.sql.syntax.Construct.JoinKind;
import io.crossdock.sql.syntax.ConstructCall;
import io.crossdock.sql.syntax.ExtendedJoin;
import io.crossdock.sql.syntax.Queries;
import io.crossdock.sql.syntax.ScalarFunctionQuery;
import io.crossdock.sql.syntax.SyntaxNodes;
import io.crossdock.sql.syntax.TableReference;
import io.crossdock.sql.syntax.TypeName;
import io.crossdock.sql.syntax.WithItem;
import io.crossdock.sql.syntax.WorkTable;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.jspecify.annotations.Nullable;

/**
 * Parses FROM clauses and WITH items. A table function becomes a lateral subquery that calls it in
 * its select list.
 */
final class FromParser {
  private static final Set<String> FILE_FUNCTIONS = Set.of("read_parquet", "read_csv", "read_json");

  private static final Set<String> STANDARD_JOIN_WORDS =
      Set.of("inner", "left", "right", "full", "outer");

  /** The joins of DuckDB, Spark and ClickHouse, which PostgreSQL would take for aliases. */
  private static final Set<String> EXTENDED_JOIN_WORDS =
      Set.of("semi", "anti", "asof", "positional", "paste");

  private static final Pattern SUPPORTED_JOIN =
      Pattern.compile("(left )?(semi|anti|asof)|(semi|anti) left|asof (inner|left|left outer)");
  private static final int MAX_JOIN_WORD_COUNT = 3;

  private final QueryGrammar cursor;
  private final PivotParser pivotParser;
  private final List<QualifiedName> referencedNames = new ArrayList<>();
  private final WithItemSorter withItemSorter = new WithItemSorter();
  private int anonymousItemCount;

  private record Alias(String name, List<String> columnNames) {}

  FromParser(QueryGrammar cursor) {
    this.cursor = cursor;
    pivotParser = new PivotParser(cursor);
  }

  SqlNode parseFromList() throws ParseException {
    SqlNode from = parseJoinedItems();
    while (cursor.acceptTokens(",")) {
      from = appendItem(from, parseJoinedItems());
    }
    // Validation, which precedes the count of the whole query, takes quadratic time for a clause.
    Queries.checkFromItemCount(countItems(from));
    return from;
  }

  /** Recurses only into right operands, whose depth the nesting limit bounds. */
  private static int countItems(SqlNode from) {
    int itemCount = 1;
    for (SqlNode item = from; item instanceof SqlJoin join; item = join.getLeft()) {
      itemCount += countItems(join.getRight());
    }
    return itemCount;
  }

  SqlNode parseTableName() throws ParseException {
    if (cursor.isAtForeignName()) {
      ForeignName name = cursor.parseForeignName();
      return addAlias(new TableReference.Foreign(name).toIdentifier(), name.name());
    }
    QualifiedName name = cursor.parseQualifiedName();
    return addAlias(createReference(name), name.name());
  }

  /** Parses the part of a WITH item that follows its name, and adds the item to {@code items}. */
  void parseWithItem(SqlIdentifier identifier, boolean isRecursive, List<SqlWithItem> items)
      throws ParseException {
    String name = identifier.getSimple();
    if (items.stream().anyMatch(item -> item.name.getSimple().equals(name))) {
      throw new QueryException(
          SqlState.DUPLICATE_ALIAS, "WITH query name \"" + name + "\" specified more than once");
    }
    List<String> columnNames = cursor.parseColumnNames();
    cursor.expectTokens("as");
    boolean isMaterialized = cursor.acceptTokens("materialized");
    boolean isDeclared = isMaterialized || cursor.acceptTokens("not", "materialized");
    if (cursor.isAt("(")
        && StatementParser.WRITE_COMMANDS.contains(cursor.peekToken().getNext().getKeyword())) {
      throw QueryException.createUnsupported("data-modifying statements in WITH");
    }
    int referenceCount = referencedNames.size();
    SqlNode query = cursor.parseParenthesizedQuery();
    Set<QualifiedName> references =
        isRecursive
            ? Set.copyOf(referencedNames.subList(referenceCount, referencedNames.size()))
            : Set.of();
    if (references.contains(new QualifiedName(null, name))) {
      cursor.refuseTokens("search");
      cursor.refuseTokens("cycle");
      query = addWorkTable(query, name, columnNames);
    } else {
      query = renameColumns(query, name, columnNames);
    }
    items.add(
        isDeclared
            ? new WithItem(identifier, query, isMaterialized)
            : new SqlWithItem(
                ZERO, identifier, null, query, SqlLiteral.createBoolean(false, ZERO)));
    withItemSorter.addReferences(items.getLast(), references);
    if (isRecursive && !cursor.isAt(",")) {
      withItemSorter.sortItems(items);
    }
  }

  private static SqlNode renameColumns(SqlNode query, String name, List<String> columnNames) {
    return columnNames.isEmpty()
        ? query
        : Queries.selectRenamed(addAlias(query, name), name, columnNames);
  }

  private SqlNode addWorkTable(SqlNode query, String name, List<String> columnNames) {
    if (query instanceof SqlWith with) {
      with.body = addWorkTable(with.body, name, columnNames);
      return with;
    } else if (query.getKind() != SqlKind.UNION) {
      throw new QueryException(
          SqlState.INVALID_RECURSION,
          "recursive query \"%s\" does not have the form non-recursive-term UNION [ALL] recursive-term, without ORDER BY or LIMIT"
              .formatted(name));
    }
    SqlCall union = (SqlCall) query;
    if (union.operand(1) instanceof SqlSelect term
        && SyntaxNodes.findConstruct(term.getSelectList().getFirst())
            instanceof Construct.UnionColumns) {
      throw QueryException.createUnsupported("UNION BY NAME in a recursive query");
    }
    WorkTable workTable =
        new WorkTable(createIdentifier(name), renameColumns(union.operand(0), name, columnNames));
    union.setOperand(
        0, Queries.selectAll(addAlias(createReference(new QualifiedName(null, name)), name)));
    return new SqlWith(ZERO, Queries.createList(List.of(workTable)), union);
  }

  /**
   * A comma binds less tightly than JOIN. A chain that has a lateral item is attached item by item
   * where that is equivalent, so that the item's own join has the columns that it reads.
   */
  private static SqlNode appendItem(SqlNode from, SqlNode item) {
    if (item instanceof SqlJoin join && isLateralChain(join, false)) {
      join.setLeft(appendItem(from, join.getLeft()));
      return join;
    }
    return createJoin(from, false, JoinType.COMMA, item, JoinConditionType.NONE, null);
  }

  private static boolean isLateralChain(SqlNode item, boolean hasLateral) {
    if (item instanceof SqlJoin join) {
      return !join.getJoinType().generatesNullsOnLeft()
          && !join.isNatural()
          && join.getConditionType() != JoinConditionType.USING
          && isLateralChain(join.getLeft(), hasLateral || isLateral(join.getRight()));
    }
    return hasLateral || isLateral(item);
  }

  private static boolean isLateral(SqlNode item) {
    return item.getKind() == SqlKind.AS && ((SqlCall) item).operand(0).getKind() == SqlKind.LATERAL;
  }

  private SqlNode parseJoinedItems() throws ParseException {
    cursor.enterNesting();
    SqlNode left = parseItem();
    while (true) {
      boolean isNatural = cursor.acceptTokens("natural");
      JoinKind kind = findJoinKind();
      JoinType type = kind == null ? parseJoinType() : parseExtendedType(kind, isNatural);
      if (type == null) {
        if (isNatural) {
          throw new ParseException();
        }
        cursor.exitNesting();
        return left;
      }
      SqlJoin join = parseRightInput(left, isNatural, type);
      left = kind == null ? join : new ExtendedJoin(join, kind);
    }
  }

  private SqlJoin parseRightInput(SqlNode left, boolean isNatural, JoinType type)
      throws ParseException {
    if (isNatural || type == JoinType.CROSS) {
      return createJoin(left, isNatural, type, parseItem(), JoinConditionType.NONE, null);
    }
    SqlNode right = parseJoinedItems();
    if (!cursor.acceptTokens("using")) {
      cursor.expectTokens("on");
      return createJoin(left, false, type, right, JoinConditionType.ON, parseExpression());
    }
    SqlNode names = Queries.createList(cursor.parseParenthesizedList(cursor::SimpleIdentifier));
    if (cursor.isAt("as")) {
      throw QueryException.createUnsupported("an alias of a USING clause");
    }
    return createJoin(left, false, type, right, JoinConditionType.USING, names);
  }

  /** Returns the words before JOIN, such as "anti" and "left", or none if no JOIN follows them. */
  private List<String> peekJoinWords() {
    List<String> words = new ArrayList<>();
    for (SqlToken token = cursor.peekToken(); !token.matches("join"); token = token.getNext()) {
      if (words.size() == MAX_JOIN_WORD_COUNT
          || !(STANDARD_JOIN_WORDS.contains(token.getKeyword())
              || EXTENDED_JOIN_WORDS.contains(token.getKeyword()))) {
        return List.of();
      }
      words.add(token.getKeyword());
    }
    return words;
  }

  /** Returns null unless the next tokens start a join that PostgreSQL lacks. */
  private @Nullable JoinKind findJoinKind() {
    List<String> words = peekJoinWords();
    List<String> kinds = words.stream().filter(EXTENDED_JOIN_WORDS::contains).toList();
    if (kinds.isEmpty()) {
      return null;
    }
    String name = String.join(" ", words);
    if (!SUPPORTED_JOIN.matcher(name).matches()) {
      throw QueryException.createUnsupported(
          name.toUpperCase(Locale.ROOT) + " JOIN; for an alias of that name, write AS before it");
    }
    return JoinKind.valueOf(kinds.getFirst().toUpperCase(Locale.ROOT));
  }

  private JoinType parseExtendedType(JoinKind kind, boolean isNatural) {
    if (isNatural && kind == JoinKind.ASOF) {
      throw QueryException.createUnsupported("NATURAL ASOF JOIN");
    }
    boolean isLeft = peekJoinWords().contains("left");
    while (!cursor.readToken().matches("join")) {
      // findJoinKind has checked these words.
    }
    return isLeft && kind == JoinKind.ASOF ? JoinType.LEFT : JoinType.INNER;
  }

  private @Nullable JoinType parseJoinType() throws ParseException {
    JoinType type =
        switch (cursor.peekToken().getKeyword()) {
          case "join", "inner" -> JoinType.INNER;
          case "cross" -> JoinType.CROSS;
          case "left" -> JoinType.LEFT;
          case "right" -> JoinType.RIGHT;
          case "full" -> JoinType.FULL;
          default -> null;
        };
    if (type != null && !cursor.readToken().matches("join")) {
      if (type != JoinType.INNER && type != JoinType.CROSS) {
        cursor.acceptTokens("outer");
      }
      cursor.expectTokens("join");
    }
    return type;
  }

  private SqlNode parseItem() throws ParseException {
    SqlNode item = parsePrimaryItem();
    for (int clauseCount = 1; pivotParser.isAtClause(); clauseCount++) {
      if (clauseCount > ConstructCall.MAX_DEPTH) {
        throw ConstructCall.createDepthError();
      }
      item =
          applyAlias(
              pivotParser.parseClause(item), parseAlias(createAnonymousName()), isLateral(item));
    }
    if (cursor.isAt("match_recognize", "(")) {
      throw QueryException.createUnsupported("MATCH_RECOGNIZE");
    }
    return item;
  }

  private SqlNode parsePrimaryItem() throws ParseException {
    boolean isLateral = cursor.acceptTokens("lateral");
    cursor.acceptTokens("only");
    cursor.refuseTokens("rows", "from");
    if (cursor.isAtQuery()) {
      return applyAlias(
          cursor.parseParenthesizedQuery(), parseAlias(createAnonymousName()), isLateral);
    } else if (cursor.acceptTokens("(")) {
      SqlNode join = parseJoinedItems();
      cursor.expectTokens(")");
      if (!isAtAlias()) {
        return join;
      }
      Alias alias = parseAlias("");
      return addAlias(new AliasedJoin(join, alias.name(), alias.columnNames()), alias.name());
    }
    if (cursor.acceptTokens("json_table", "(")) {
      return applyAlias(new JsonQueryParser(cursor).parseTable(), parseAlias("json_table"), true);
    }
    if (cursor.isAtForeignName()) {
      return parseForeignTable();
    }
    boolean hasTableKeyword = cursor.acceptTokens("table", "(");
    QualifiedName name = cursor.parseQualifiedName();
    SqlNode item =
        hasTableKeyword || cursor.isAt("(") ? parseFunction(name.name()) : parseVersion(name);
    if (hasTableKeyword) {
      cursor.expectTokens(")");
    }
    if (item instanceof ConstructCall call) {
      return parseFunctionItem(call, name.name());
    }
    boolean hasAlias = isAtAlias();
    Alias alias = parseAlias(name.name());
    if (hasAlias && alias.name().equals(name.name()) && item instanceof SqlIdentifier) {
      // Any alias hides a table from schema.table.column, which never matches a subquery.
      item = Queries.selectAll(addAlias(item, alias.name()));
    }
    return applyAlias(cursor.acceptTokens("tablesample") ? parseSample(item) : item, alias, false);
  }

  private SqlNode parseForeignTable() throws ParseException {
    ForeignName name = cursor.parseForeignName();
    if (cursor.isAt("(")
        || Stream.of("version", "timestamp", "system_time")
            .anyMatch(word -> cursor.isAt("for", word))) {
      throw QueryException.createUnsupported("a function or an earlier version in another catalog");
    }
    SqlNode item = new TableReference.Foreign(name).toIdentifier();
    Alias alias = parseAlias(name.name());
    return applyAlias(cursor.acceptTokens("tablesample") ? parseSample(item) : item, alias, false);
  }

  /** Parses the optional {@code FOR VERSION | TIMESTAMP AS OF expression} after a table's name. */
  private SqlNode parseVersion(QualifiedName name) throws ParseException {
    boolean isTimestamp =
        cursor.acceptTokens("for", "timestamp", "as", "of")
            || cursor.acceptTokens("for", "system_time", "as", "of");
    if (!isTimestamp && !cursor.acceptTokens("for", "version", "as", "of")) {
      return createReference(name);
    }
    SqlToken first = cursor.peekToken();
    parseExpression();
    return new TableReference.Version(name, isTimestamp, getTextWithoutParameters(first, "AS OF"))
        .toIdentifier();
  }

  /** Returns the text from {@code first} on, which the resolver evaluates without parameters. */
  private String getTextWithoutParameters(SqlToken first, String feature) {
    for (SqlToken token = first; !token.equals(cursor.peekToken()); token = token.getNext()) {
      if (token.category == SqlToken.Category.PARAMETER) {
        throw QueryException.createUnsupported(feature + " with a parameter");
      }
    }
    return cursor.getTextFrom(first);
  }

  /** Both methods select each row independently, which is a valid result of either. */
  private SqlNode parseSample(SqlNode table) throws ParseException {
    String method = cursor.parseIdentifier();
    if (!method.equals("bernoulli") && !method.equals("system")) {
      throw new QueryException(
          SqlState.UNDEFINED_OBJECT, "tablesample method " + method + " does not exist");
    }
    cursor.expectTokens("(");
    SqlNode percentage = parseExpression();
    cursor.expectTokens(")");
    cursor.refuseTokens("repeatable");
    SqlSelect sample = Queries.selectAll(addAlias(table, createAnonymousName()));
    sample.setWhere(SyntaxNodes.createFunction("sample_row", percentage));
    return sample;
  }

  /** Returns a table reference, a query, or the call of a set-returning or scalar function. */
  private SqlNode parseFunction(String name) throws ParseException {
    if (name.equals("tumble") || name.equals("hop")) {
      return parseTimeWindow(name.equals("hop"));
    } else if (name.equals("session")) {
      return parseSessionWindow();
    } else if (name.equals("cumulate")) {
      throw QueryException.createUnsupported("the time window function " + name);
    } else if (name.equals("pg_get_keywords") && cursor.acceptTokens("(", ")")) {
      List<SqlNode> words =
          Keywords.listReservedWords().stream()
              .map(word -> SyntaxNodes.createConstant(Construct.ConstantKind.STRING, word))
              .toList();
      return Queries.createSelect(
          List.of(addAlias(SyntaxNodes.createValueList(words), "word")), null);
    } else if (!FILE_FUNCTIONS.contains(name)) {
      return cursor.expressionParser.functionParser.parseCall(List.of(name));
    }
    cursor.expectTokens("(");
    SqlToken first = cursor.peekToken();
    String literal = findStringLiteral(parseExpression());
    String pattern = literal != null ? literal : getTextWithoutParameters(first, name);
    List<Map.Entry<String, String>> options = new ArrayList<>();
    while (cursor.acceptTokens(",")) {
      if (cursor.peekToken().category == SqlToken.Category.STRING) {
        throw QueryException.createUnsupported(name + " with a second positional argument");
      }
      String optionName = cursor.parseLabel();
      if (!cursor.acceptTokens("=")) {
        cursor.expectTokens("=>");
      }
      options.add(Map.entry(optionName, parseFileArgument(name)));
    }
    cursor.expectTokens(")");
    return new TableReference.Files(
            name, literal == null, pattern, TokenCursor.collectOptions(options))
        .toIdentifier();
  }

  private String parseFileArgument(String functionName) throws ParseException {
    if (cursor.isAt("true") || cursor.isAt("false")) {
      return cursor.readToken().image;
    }
    String literal = findStringLiteral(parseExpression());
    if (literal == null) {
      throw QueryException.createUnsupported(functionName + " with options other than literals");
    }
    return literal;
  }

  private static @Nullable String findStringLiteral(SqlNode expression) {
    return SyntaxNodes.findConstruct(expression) instanceof Construct.Constant constant
            && constant.kind() == Construct.ConstantKind.STRING
        ? constant.text()
        : null;
  }

  private SqlNode parseWindowInput() throws ParseException {
    cursor.expectTokens("(");
    cursor.acceptTokens("table");
    return cursor.isAtQuery()
        ? addAlias(cursor.parseParenthesizedQuery(), createAnonymousName())
        : parseTableName();
  }

  private SqlNode parseTimeDescriptor() throws ParseException {
    cursor.expectTokens(",", "descriptor", "(");
    SqlNode time = createIdentifier(cursor.parseIdentifier());
    cursor.expectTokens(")", ",");
    return time;
  }

  private SqlNode parseSessionWindow() throws ParseException {
    SqlNode input = parseWindowInput();
    List<SqlNode> operands = new ArrayList<>();
    if (cursor.acceptTokens("partition", "by")) {
      boolean isParenthesized = cursor.acceptTokens("(");
      do {
        operands.add(createIdentifier(cursor.parseIdentifier()));
      } while (!cursor.isAt(",", "descriptor", "(") && cursor.acceptTokens(","));
      if (isParenthesized) {
        cursor.expectTokens(")");
      }
    }
    SqlNode time = parseTimeDescriptor();
    operands.addAll(0, List.of(time, parseExpression()));
    cursor.expectTokens(")");
    SqlSelect select =
        Queries.createSelect(
            List.of(
                SqlIdentifier.star(ZERO),
                addAlias(createCall(Form.SESSION_START, operands), "window_start"),
                addAlias(createCall(Form.SESSION_END, operands), "window_end")),
            input);
    select.setWhere(TextParser.parseMacro("$1 IS NOT NULL", _ -> time));
    return select;
  }

  private SqlNode parseTimeWindow(boolean hasSlide) throws ParseException {
    SqlNode input = parseWindowInput();
    SqlNode time = parseTimeDescriptor();
    SqlNode slide = parseExpression();
    SqlNode size = slide;
    if (hasSlide) {
      cursor.expectTokens(",");
      size = parseExpression();
    }
    if (cursor.isAt(",")) {
      throw QueryException.createUnsupported("window offsets in TUMBLE and HOP");
    }
    cursor.expectTokens(")");
    return Queries.createSelect(
        List.of(
            SqlIdentifier.star(ZERO),
            addAlias(createCall(Form.WINDOW_START, time, slide, size), "window_start"),
            addAlias(createCall(Form.WINDOW_END, time, slide, size), "window_end")),
        input);
  }

  private SqlNode parseFunctionItem(ConstructCall call, String name) throws ParseException {
    if (name.matches("jsonb?_to_record(set)?") && call.operandCount() == 1) {
      return parseRecordItem(call.operand(0), name);
    }
    boolean hasOrdinality = cursor.acceptTokens("with", "ordinality");
    Alias alias = parseAlias(name);
    List<SqlNode> items = new ArrayList<>();
    if (name.equals("unnest") && call.operandCount() > 1) {
      call.getOperandList().forEach(array -> items.add(SyntaxNodes.createFunction(name, array)));
    } else if (name.equals("unnest") && alias.columnNames().size() > (hasOrdinality ? 2 : 1)) {
      return applyAlias(selectFields(call, alias.columnNames().size(), hasOrdinality), alias, true);
    } else if (name.equals("pg_options_to_table") && call.operandCount() == 1) {
      items.add(
          addAlias(
              TextParser.parseMacro("split_part(unnest($1), '=', 1)", _ -> call.operand(0)),
              "option_name"));
      items.add(
          addAlias(
              TextParser.parseMacro("substring(unnest($1) FROM '=(.*)')", _ -> call.operand(0)),
              "option_value"));
    } else if (name.matches("jsonb?_each(_text)?")) {
      ConstructCall member = call.operand(0);
      items.add(addAlias(member.operand(0), "key"));
      items.add(addAlias(member.operand(1), "value"));
    } else {
      String columnName = name.matches("jsonb?_array_elements(_text)?") ? "value" : alias.name();
      if (!hasOrdinality && alias.columnNames().size() <= 1) {
        return applyAlias(
            new ScalarFunctionQuery(
                call, alias.columnNames().stream().findFirst().orElse(columnName)),
            new Alias(alias.name(), List.of()),
            true);
      }
      items.add(addAlias(call, columnName));
    }
    if (hasOrdinality) {
      items.add(addAlias(createCall(Form.ORDINALITY), "ordinality"));
    }
    return applyAlias(Queries.createSelect(items, null), alias, true);
  }

  /**
   * Returns the query of {@code columnCount} columns: the fields of the rows of {@code unnest}, and
   * the ordinality.
   */
  private SqlNode selectFields(SqlNode unnest, int columnCount, boolean hasOrdinality) {
    int fieldCount = columnCount - (hasOrdinality ? 1 : 0);
    List<SqlNode> elementItems = new ArrayList<>(List.of(addAlias(unnest, "element")));
    List<SqlNode> items = new ArrayList<>();
    for (int i = 0; i < fieldCount; i++) {
      items.add(createCall(new Construct.FieldAt(i, fieldCount), createIdentifier("element")));
    }
    if (hasOrdinality) {
      elementItems.add(addAlias(createCall(Form.ORDINALITY), "ordinality"));
      items.add(createIdentifier("ordinality"));
    }
    return Queries.createSelect(
        items, addAlias(Queries.createSelect(elementItems, null), createAnonymousName()));
  }

  /** Parses the column definitions of {@code json_to_record} or {@code json_to_recordset}. */
  private SqlNode parseRecordItem(SqlNode json, String functionName) throws ParseException {
    cursor.acceptTokens("as");
    String alias = cursor.isAt("(") ? functionName : cursor.parseIdentifier();
    SqlNode value =
        TextParser.parseMacro(
            functionName.startsWith("jsonb") ? "$1::jsonb" : "$1::json", _ -> json);
    SqlNode objects =
        Queries.createSelect(
            List.of(
                addAlias(
                    functionName.endsWith("set")
                        ? SyntaxNodes.createFunction("json_array_elements", value)
                        : value,
                    "object")),
            null);
    List<SqlNode> columns = cursor.parseParenthesizedList(this::parseRecordColumn);
    return applyAlias(
        Queries.createSelect(columns, addAlias(objects, createAnonymousName())),
        new Alias(alias, List.of()),
        true);
  }

  private SqlNode parseRecordColumn() throws ParseException {
    String name = cursor.parseIdentifier();
    TypeName type = cursor.expressionParser.typeParser.parseType();
    boolean isArray = type.type().kind() == TypeKind.ARRAY;
    DataType scalarType = isArray ? type.type().getElementType() : type.type();
    if (scalarType.isNested()) {
      throw QueryException.createUnsupported(
          "a column of type " + type.type() + " in json_to_record");
    }
    boolean isJson = scalarType.isJson();
    // json_keys_array fails for a value that is not an object.
    SqlNode member =
        TextParser.parseMacro(
            "CASE WHEN cardinality(json_keys_array(object)) > 0 AND object ->> $1 IS NOT NULL THEN object %s $1 END"
                .formatted(isArray || isJson ? "->" : "->>"),
            _ -> SyntaxNodes.createConstant(Construct.ConstantKind.STRING, name));
    if (isArray) {
      member =
          SyntaxNodes.createFunction(
              isJson ? "json_elements_array" : "json_elements_text_array", member);
    }
    return addAlias(SyntaxNodes.createCast(member, type), name);
  }

  private boolean isAtAlias() {
    return cursor.isAt("as")
        || (cursor.peekToken().isIdentifier()
            && !cursor.isAtQualify()
            && !pivotParser.isAtClause()
            && !cursor.isAt("match_recognize", "(")
            && peekJoinWords().isEmpty());
  }

  private Alias parseAlias(String defaultName) throws ParseException {
    if (!isAtAlias()) {
      return new Alias(defaultName, List.of());
    }
    cursor.acceptTokens("as");
    return new Alias(cursor.parseIdentifier(), cursor.parseColumnNames());
  }

  private static SqlNode applyAlias(SqlNode item, Alias alias, boolean isLateral) {
    SqlNode renamedItem =
        alias.columnNames().isEmpty()
            ? item
            : Queries.selectRenamed(
                addAlias(item, alias.name()), alias.name(), alias.columnNames());
    return addAlias(
        isLateral ? SqlStdOperatorTable.LATERAL.createCall(ZERO, renamedItem) : renamedItem,
        alias.name());
  }

  private SqlNode createReference(QualifiedName name) {
    referencedNames.add(name);
    return new TableReference.Named(name).toIdentifier();
  }

  private String createAnonymousName() {
    return "*SUBQUERY " + ++anonymousItemCount + "*";
  }

  private SqlNode parseExpression() throws ParseException {
    return cursor.expressionParser.parseExpression();
  }

  static SqlJoin createJoin(
      SqlNode left,
      boolean isNatural,
      JoinType type,
      SqlNode right,
      JoinConditionType conditionType,
      @Nullable SqlNode condition) {
    return new SqlJoin(
        ZERO,
        left,
        SqlLiteral.createBoolean(isNatural, ZERO),
        type.symbol(ZERO),
        right,
        conditionType.symbol(ZERO),
        condition);
  }
}
