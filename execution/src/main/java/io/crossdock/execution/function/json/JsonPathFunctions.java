package io.crossdock.execution.function.json;

import com.google.common.base.CharMatcher;
import io.crossdock.execution.function.definition.FunctionTable;
import io.crossdock.execution.function.json.JsonPathContext.Path;
import io.crossdock.execution.function.json.JsonPathParser.ParsedPath;
import io.crossdock.execution.function.kernel.Arguments;
import io.crossdock.execution.function.kernel.KernelFactory;
import io.crossdock.execution.function.kernel.Kernels;
import io.crossdock.execution.function.kernel.LastValueCache;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.text.JsonValue;
import io.crossdock.vector.text.TextBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The functions of JSON paths. Their arguments are the value, the path, the variables and {@code
 * silent}.
 */
public final class JsonPathFunctions {
  private static final String PARAMETERS = "anyjson, text, anyjson?, boolean? -> ";
  private static final String OPERANDS = "anyjson, text -> boolean";
  private static final JsonValue NO_VARIABLES = JsonValue.parseText("{}");

  private interface PathFunction {
    @Nullable Object apply(JsonPathContext context, Path path, boolean isSilent);
  }

  private JsonPathFunctions() {}

  public static void defineFunctions(FunctionTable table) {
    table
        .define(
            "jsonb_path_exists",
            "`jsonb_path_exists(value, path, variables, silent)`: true if the JSON path selects an item.")
        .add(PARAMETERS + "boolean", mapPaths(JsonPathFunctions::testExistence, false));
    table
        .define("@?", "`jsonb_path_exists`, with NULL for an error.")
        .add(OPERANDS, mapPaths(JsonPathFunctions::testExistence, true));
    table
        .define("jsonb_path_match", "The result of a JSON path predicate.")
        .add(PARAMETERS + "boolean", mapPaths(JsonPathFunctions::testPredicate, false));
    table
        .define("@@", "`jsonb_path_match`, with NULL for an error.")
        .add(OPERANDS, mapPaths(JsonPathFunctions::testPredicate, true));
    table
        .define("jsonb_path_items_array", "The rows of `jsonb_path_query`.")
        .add(PARAMETERS + "jsonb[]", mapPaths(JsonPathFunctions::queryItems, false));
    table
        .define("jsonb_path_query_array", "The items that a JSON path selects, as a JSON array.")
        .add(
            PARAMETERS + "jsonb",
            mapPaths(
                (context, path, isSilent) ->
                    JsonValue.formatArray(queryItems(context, path, isSilent)),
                false));
    table
        .define("jsonb_path_query_first", "The first item that a JSON path selects.")
        .add(
            PARAMETERS + "jsonb",
            mapPaths(
                (context, path, isSilent) ->
                    queryItems(context, path, isSilent).stream().findFirst().orElse(null),
                false));
  }

  /** The parts of JSON_TABLE and JSON_VALUE. An error of the path gives no item. */
  public static void defineQueryFunctions(FunctionTable table) {
    table
        .define("json_path_items", "Internal: the items that a JSON path selects.")
        .add(
            "jsonb, text -> jsonb[]",
            mapPaths((context, path, _) -> queryAllOrNone(context, path), true));
    table
        .define("json_path_item", "Internal: the only item that a JSON path selects.")
        .add(
            "jsonb, text -> jsonb",
            mapPaths((context, path, _) -> findOnlyItem(context, path), true));
    table
        .define("json_path_scalar", "Internal: the text of the only item, if that is a scalar.")
        .add(
            "jsonb, text -> text",
            mapPaths(
                (context, path, _) -> {
                  String item = findOnlyItem(context, path);
                  return item == null ? null : findScalarText(JsonValue.parseText(item));
                },
                true));
    table
        .define("json_scalar_text", "Internal: the text of a JSON scalar.")
        .addRowFunction("anyjson -> text", row -> findScalarText(row.getJson(0)));
    table
        .define(
            "discard_long_text",
            "Internal: NULL if the text has more characters, other than trailing spaces.")
        .addRowFunction(
            "text, bigint -> text",
            row -> {
              String text = CharMatcher.is(' ').trimTrailingFrom(row.getString(0));
              return text.codePointCount(0, text.length()) > row.getLong(1)
                  ? null
                  : row.getString(0);
            });
  }

  private static @Nullable String findScalarText(JsonValue value) {
    return value.isObject() || value.isArray() ? null : value.toSqlText();
  }

  private static @Nullable String findOnlyItem(JsonPathContext context, Path path) {
    List<String> items = queryAllOrNone(context, path);
    return items.size() == 1 ? items.getFirst() : null;
  }

  private static List<String> queryAllOrNone(JsonPathContext context, Path path) {
    try {
      return queryItems(context, path, false);
    } catch (QueryException error) {
      rethrowUnlessSilent(error, true);
      return List.of();
    }
  }

  private static KernelFactory mapPaths(PathFunction function, boolean isSilent) {
    return site -> {
      LastValueCache<String, ParsedPath> paths =
          new LastValueCache<>(text -> JsonPathParser.parsePath(Arguments.checkPattern(text)));
      return Kernels.mapRows(
              row -> {
                ParsedPath parsed = paths.getValue(row.getString(1));
                JsonValue variables = row.getCount() > 2 ? readNormalized(row, 2) : NO_VARIABLES;
                if (!variables.isObject()) {
                  throw Kernels.createInvalidArgument("\"vars\" argument is not an object");
                }
                return function.apply(
                    new JsonPathContext(readNormalized(row, 0), variables, parsed.isLax()),
                    parsed.path(),
                    isSilent || (row.getCount() > 3 && row.getBoolean(3)));
              })
          .createKernel(site);
    };
  }

  private static JsonValue readNormalized(Arguments row, int index) {
    return JsonValue.parseText(row.getJson(index).normalize());
  }

  private static @Nullable Boolean testExistence(
      JsonPathContext context, Path path, boolean isSilent) {
    try {
      return context.hasItem(path, context.root);
    } catch (QueryException error) {
      rethrowUnlessSilent(error, isSilent);
      return null;
    }
  }

  private static @Nullable Boolean testPredicate(
      JsonPathContext context, Path path, boolean isSilent) {
    List<String> items = queryItems(context, path, isSilent);
    if (items.size() == 1 && items.getFirst().matches("true|false")) {
      return items.getFirst().equals("true");
    } else if (!isSilent && !items.equals(List.of("null"))) {
      throw new QueryException(
          SqlState.SINGLETON_JSON_ITEM_REQUIRED, "single boolean result is expected");
    }
    return null;
  }

  /** A suppressed error ends the items. */
  private static List<String> queryItems(JsonPathContext context, Path path, boolean isSilent) {
    List<String> items = new ArrayList<>();
    long[] totalLength = {0};
    try {
      path.emitItems(
          context,
          context.root,
          item -> {
            totalLength[0] += item.end() - item.start();
            TextBuffer.checkValueSize(totalLength[0]);
            items.add(item.toString());
          });
    } catch (QueryException error) {
      rethrowUnlessSilent(error, isSilent);
    }
    return items;
  }

  private static void rethrowUnlessSilent(QueryException error, boolean isSilent) {
    if (!isSilent || !JsonPathContext.isSuppressible(error)) {
      throw error;
    }
  }
}
