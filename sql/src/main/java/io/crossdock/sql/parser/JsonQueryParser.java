package io.crossdock.sql.parser;

import static io.crossdock.sql.syntax.SyntaxNodes.addAlias;
import static io.crossdock.sql.syntax.SyntaxNodes.createCall;
import static io.crossdock.sql.syntax.SyntaxNodes.createFunction;
import static io.crossdock.sql.syntax.SyntaxNodes.createIdentifier;

import com.google.common.base.Ascii;
import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.Queries;
import io.crossdock.sql.syntax.SyntaxNodes;
import io.crossdock.sql.syntax.TypeName;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.JsonValue;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;

/**
 * Parses JSON_TABLE, JSON_VALUE, JSON_QUERY and JSON_EXISTS, with their default handling of errors.
 */
final class JsonQueryParser {
  private static final String ITEM_COLUMN = "*ITEM*";
  private static final String ORDINALITY_COLUMN = "*ORDINALITY*";
  private static final TypeName JSONB = new TypeName("jsonb", DataType.JSONB, TypeName.NO_MODIFIER);

  private final QueryGrammar cursor;
  private final Map<String, SqlNode> tableColumns = new LinkedHashMap<>();

  /** The join of the items of the row path and of each NESTED path so far. */
  private @Nullable SqlNode tableInput;

  private int levelCount;

  JsonQueryParser(QueryGrammar cursor) {
    this.cursor = cursor;
  }

  /** Parses the arguments of a scalar function. */
  SqlNode parseFunction(String name) throws ParseException {
    SqlNode document = parseDocument();
    SqlNode path = cursor.expressionParser.parseExpression();
    TypeName type =
        cursor.acceptTokens("returning") ? cursor.expressionParser.typeParser.parseType() : null;
    refuseOptions(name);
    SqlNode value =
        switch (name) {
          case "json_exists" -> createExistenceTest(document, path);
          case "json_query" -> createFunction("json_path_item", document, path);
          default -> createFunction("json_path_scalar", document, path);
        };
    if (type != null && name.equals("json_value") && type.type().isJson()) {
      throw QueryException.createUnsupported("JSON_VALUE that returns type " + type.type());
    }
    return createCall(new Construct.Named(name), type == null ? value : convertValue(value, type));
  }

  /** Parses the part of JSON_TABLE after its opening parenthesis into a lateral query. */
  SqlNode parseTable() throws ParseException {
    parseLevel(parseDocument());
    refuseOptions("json_table");
    cursor.expectTokens(")");
    return Queries.createSelect(
        tableColumns.entrySet().stream()
            .map(column -> addAlias(column.getValue(), column.getKey()))
            .toList(),
        tableInput);
  }

  private SqlNode parseDocument() throws ParseException {
    SqlNode document = SyntaxNodes.createCast(cursor.expressionParser.parseExpression(), JSONB);
    cursor.acceptTokens("format", "json");
    cursor.expectTokens(",");
    return document;
  }

  /** Parses a path and its COLUMNS. */
  private void parseLevel(SqlNode parent) throws ParseException {
    SqlNode items =
        createFunction("unnest", createFunction("json_path_items", parent, parsePath()));
    if (cursor.acceptTokens("as")) {
      cursor.parseIdentifier();
    }
    cursor.refuseTokens("passing");
    String alias = "*JSON LEVEL " + ++levelCount + "*";
    int levelNumber = levelCount;
    SqlNode level =
        Queries.createSelect(
            List.of(
                addAlias(items, ITEM_COLUMN),
                addAlias(createCall(Construct.Form.ORDINALITY), ORDINALITY_COLUMN)),
            null);
    tableInput =
        tableInput == null
            ? addAlias(level, alias)
            : FromParser.createJoin(
                tableInput,
                false,
                JoinType.LEFT,
                addAlias(SqlStdOperatorTable.LATERAL.createCall(SqlParserPos.ZERO, level), alias),
                JoinConditionType.ON,
                SyntaxNodes.createConstant(Construct.ConstantKind.BOOLEAN, "true"));
    cursor.expectTokens("columns", "(");
    cursor.enterNesting();
    do {
      if (levelCount > levelNumber) {
        throw QueryException.createUnsupported(
            "a column or another NESTED path after a NESTED path of JSON_TABLE");
      } else if (cursor.acceptTokens("nested", "path")
          || (cursor.peekToken().getNext().category == SqlToken.Category.STRING
              && cursor.acceptTokens("nested"))) {
        parseLevel(createIdentifier(alias, ITEM_COLUMN));
      } else {
        String name = cursor.parseIdentifier();
        if (tableColumns.put(name, parseColumn(name, alias)) != null) {
          throw new QueryException(
              SqlState.DUPLICATE_ALIAS, "duplicate JSON_TABLE column name: " + name);
        }
      }
    } while (cursor.acceptTokens(","));
    cursor.exitNesting();
    cursor.expectTokens(")");
  }

  private SqlNode parseColumn(String name, String levelAlias) throws ParseException {
    if (cursor.acceptTokens("for", "ordinality")) {
      return TextParser.parseMacro(
          "$1::integer", _ -> createIdentifier(levelAlias, ORDINALITY_COLUMN));
    }
    TypeName type = cursor.expressionParser.typeParser.parseType();
    boolean isJson = cursor.acceptTokens("format", "json") || type.type().isJson();
    boolean testsExistence = cursor.acceptTokens("exists");
    SqlNode path =
        cursor.acceptTokens("path")
            ? parsePath()
            : SyntaxNodes.createConstant(
                Construct.ConstantKind.STRING, "$." + JsonValue.quoteString(name));
    refuseOptions("json_table");
    SqlNode item = createIdentifier(levelAlias, ITEM_COLUMN);
    return convertValue(
        testsExistence
            ? createExistenceTest(item, path)
            : createFunction(isJson ? "json_path_item" : "json_path_scalar", item, path),
        type);
  }

  private SqlNode parsePath() throws ParseException {
    return SyntaxNodes.createConstant(Construct.ConstantKind.STRING, cursor.parseString());
  }

  private static SqlNode createExistenceTest(SqlNode document, SqlNode path) {
    return createCall(
        new Construct.Operator(">"),
        createFunction("cardinality", createFunction("json_path_items", document, path)),
        SyntaxNodes.createConstant(Construct.ConstantKind.NUMBER, "0"));
  }

  /** A cast would truncate a text that is too long, where the standard requires NULL. */
  private static SqlNode convertValue(SqlNode value, TypeName type) {
    if (type.type().isNested()) {
      throw QueryException.createUnsupported(
          "a result of type %s in a SQL/JSON function".formatted(type.type()));
    }
    return type.type().kind() == TypeKind.TEXT && type.hasModifier()
        ? SyntaxNodes.createCast(
            createFunction(
                "discard_long_text",
                TextParser.parseMacro("$1::text", _ -> value),
                SyntaxNodes.createConstant(
                    Construct.ConstantKind.NUMBER, Integer.toString(type.modifier()))),
            type)
        : createCall(new Construct.TryCast(type), value);
  }

  /** Accepts the clauses that state a default. */
  private void refuseOptions(String functionName) {
    cursor.acceptTokens("null", "on", "empty");
    cursor.acceptTokens("null", "on", "error");
    if (!cursor.isAt(",") && !cursor.isAt(")") && !cursor.isAtEnd()) {
      throw QueryException.createUnsupported(
          "the option %s of %s"
              .formatted(
                  Ascii.toUpperCase(cursor.peekToken().image), Ascii.toUpperCase(functionName)));
    }
  }
}
