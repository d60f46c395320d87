package io.crossdock.sql.parser;

import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.ConstructCall;
import io.crossdock.sql.syntax.SyntaxNodes;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.TypeKind;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/**
 * The functions of Trino and Spark that abbreviate another expression. They apply after name
 * resolution, so that a user function from an earlier release keeps its meaning.
 */
public final class ExtensionMacros {
  private static final Pattern JSON_PATH_STEP =
      Pattern.compile(
          "\\.(\\w+)|\\[(\\d{1,9})]|\\[\"([^\"\\\\]*)\"]|\\['([^'\\\\]*)']|\\.\"([^\"\\\\]*)\"");

  private ExtensionMacros() {}

  /** Returns the expansion of a call, or null if no macro has this name and argument count. */
  public static @Nullable SqlNode expandCall(String name, List<SqlNode> arguments) {
    String signature = name + "/" + arguments.size();
    String definition = findDefinition(name, signature);
    if (definition != null) {
      return TextParser.parseMacro(definition, number -> arguments.get(number - 1));
    }
    return switch (signature) {
      case "try/1" ->
          SyntaxNodes.createCall(Construct.Form.TRY, deferLiteralCasts(arguments.getFirst()));
      case "json_extract/2" -> extractJson(name, arguments);
      case "json_extract_scalar/2" ->
          SyntaxNodes.createFunction("json_scalar_text", extractJson(name, arguments));
      // These repeat their arguments, whose size expandDefinition limits.
      case "map_concat/2" ->
          CatalogMacros.expandDefinition(
              name,
              "CASE WHEN num_nulls($1, $2) = 0 THEN merge_map_entries(map_entries($1) || map_entries($2)) END",
              arguments);
      case "array_union/2" ->
          CatalogMacros.expandDefinition(
              name, "CASE WHEN num_nulls($1, $2) = 0 THEN array_distinct($1 || $2) END", arguments);
      default -> null;
    };
  }

  private static @Nullable String findDefinition(String name, String signature) {
    return switch (signature) {
      case "if/2" -> "CASE WHEN $1 THEN $2 END";
      case "if/3" -> "CASE WHEN $1 THEN $2 ELSE $3 END";
      case "ifnull/2", "nvl/2" -> "coalesce($1, $2)";
      case "year/1", "quarter/1", "month/1", "week/1", "day/1", "hour/1", "minute/1" ->
          "date_part('%s', $1)::bigint".formatted(name);
      case "second/1" -> "floor(date_part('second', $1))::bigint";
      case "day_of_month/1", "dayofmonth/1" -> "date_part('day', $1)::bigint";
      case "day_of_week/1" -> "date_part('isodow', $1)::bigint";
      case "day_of_year/1", "dayofyear/1" -> "date_part('doy', $1)::bigint";
      case "week_of_year/1", "weekofyear/1" -> "date_part('week', $1)::bigint";
      case "last_day/1", "last_day_of_month/1" ->
          "(date_trunc('month', $1::timestamp) + INTERVAL '1 month -1 day')::date";
      case "date_add/2" -> "$1 + $2";
      case "date_sub/2" -> "$1 - $2";
      case "datediff/2" -> "$1::date - $2::date";
      case "from_unixtime/1" -> "to_timestamp($1::float8)";
      case "to_unixtime/1" -> "date_part('epoch', $1::timestamptz)";
      case "array_contains/2", "contains/2" -> "$2 = ANY ($1)";
      case "array_join/2" -> "array_to_string($1, $2)";
      case "array_join/3" -> "array_to_string($1, $2, $3)";
      default -> null;
    };
  }

  /** A typed literal is parsed at planning, where {@code try} could not catch its error. */
  private static SqlNode deferLiteralCasts(SqlNode node) {
    if (!(node instanceof ConstructCall call)
        || call.getConstruct() == Construct.Form.QUERY
        || call.getConstruct() instanceof Construct.Aggregate) {
      return node;
    } else if (call.getConstruct() instanceof Construct.Constant constant
        && constant.type() != null
        && constant.type().type().kind() != TypeKind.INTERVAL) {
      SqlNode text =
          TextParser.parseMacro(
              "$1::text", _ -> SyntaxNodes.createConstant(constant.kind(), constant.text()));
      return SyntaxNodes.createCall(new Construct.Cast(constant.type()), text);
    }
    return call.operandCount() == 0
        ? call
        : SyntaxNodes.createCall(
            call.getConstruct(),
            call.getOperandList().stream().map(ExtensionMacros::deferLiteralCasts).toList());
  }

  /**
   * Returns a chain of {@code ->}, which reads a document once. As in Trino, invalid JSON is NULL.
   */
  private static SqlNode extractJson(String name, List<SqlNode> arguments) {
    String path =
        SyntaxNodes.findConstruct(arguments.getLast()) instanceof Construct.Constant constant
            ? constant.text()
            : "";
    // The evaluator shares one pass among the chains over a column, but not over other operands.
    boolean isColumn = arguments.getFirst() instanceof SqlIdentifier;
    SqlNode validDocument =
        TextParser.parseMacro("try_cast($1 AS json)", _ -> arguments.getFirst());
    SqlNode value =
        isColumn ? TextParser.parseMacro("$1::json", _ -> arguments.getFirst()) : validDocument;
    Matcher step = JSON_PATH_STEP.matcher(path);
    for (int offset = 1; offset != path.length() || !path.startsWith("$"); offset = step.end()) {
      if (!path.startsWith("$") || !step.region(offset, path.length()).lookingAt()) {
        throw QueryException.createUnsupported(
            name
                + " with a path other than a literal of names and indexes, such as '$.items[0].sku',");
      }
      String key =
          IntStream.rangeClosed(1, step.groupCount())
              .mapToObj(step::group)
              .filter(Objects::nonNull)
              .findFirst()
              .orElseThrow();
      value =
          SyntaxNodes.createCall(
              new Construct.Operator("->"),
              value,
              SyntaxNodes.createConstant(
                  step.group(2) != null
                      ? Construct.ConstantKind.NUMBER
                      : Construct.ConstantKind.STRING,
                  key));
    }
    return isColumn
        ? SyntaxNodes.createCall(
            Construct.Form.CASE,
            SyntaxNodes.createCall(Construct.Form.IS_NOT_NULL, validDocument),
            value,
            SyntaxNodes.createNull())
        : value;
  }
}
