package io.crossdock.sql.parser;

import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.SyntaxNodes;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/**
 * PostgreSQL's catalog functions and OID casts, as expressions over the base relations of {@code
 * pg_catalog}. In a definition, {@code $n} is the call's argument.
 */
final class CatalogMacros {
  private static final int MAX_ARGUMENT_SIZE = 100;
  private static final String RELATION_BY_OID =
      " FROM pg_catalog.crossdock_relations WHERE relation_oid = $1)";
  private static final String COMMENT_BY_OID =
      "(SELECT description FROM pg_catalog.crossdock_comments WHERE object_oid = $1 AND column_number = ";
  private static final String RELATION_TEXT =
      "CASE WHEN is_visible THEN '' ELSE quote_ident(schema_name) || '.' END || quote_ident(relation_name)";

  /** The values of {@code pg_depend.classid} and {@code refclassid}, which PostgreSQL fixes. */
  private static final Map<String, Integer> CATALOG_TABLE_OIDS =
      Map.of("pg_class", 1259, "pg_namespace", 2615, "pg_rewrite", 2618);

  private CatalogMacros() {}

  /** Returns the expansion of a call, or null if {@code name} is not a catalog function. */
  static @Nullable SqlNode expandFunction(String name, List<SqlNode> arguments) {
    String definition =
        switch (name) {
          case "pg_table_is_visible" -> "(SELECT is_visible" + RELATION_BY_OID;
          case "pg_get_viewdef" -> "(SELECT view_definition" + RELATION_BY_OID;
          case "pg_get_userbyid" ->
              "(SELECT role_name FROM pg_catalog.crossdock_roles WHERE role_oid = $1)";
          case "format_type" ->
              "add_type_modifier((SELECT type_sql_name FROM pg_catalog.crossdock_types WHERE type_oid = $1), coalesce($2::integer, -2))";
          case "to_regclass" ->
              "(SELECT relation_oid FROM pg_catalog.crossdock_spellings WHERE spelling = normalize_relation_name($1::text))";
          case "to_regtype" ->
              "(SELECT type_oid FROM pg_catalog.crossdock_types WHERE $1::text IN (type_name, type_sql_name))";
          case "to_regnamespace" ->
              "(SELECT schema_oid FROM pg_catalog.crossdock_schemas WHERE quote_ident(schema_name) = $1::text)";
          case "current_schemas" ->
              "CASE WHEN $1 THEN ARRAY['pg_catalog'] ELSE '{}' END || current_setting('current_schemas')::text[]";
          case "pg_type_is_visible", "pg_function_is_visible", "pg_collation_is_visible" ->
              "$1::oid = $1::oid";
          // The catalog shows no temporary schema of another session.
          case "pg_is_other_temp_schema" -> "$1::oid <> $1::oid";
          case "pg_relation_is_publishable" -> "false";
          // No table is a partition of another, and no session can hold an advisory lock.
          case "pg_partition_ancestors" -> "unnest(NULL::oid[])";
          case "pg_advisory_unlock_all" -> "''::text";
          case "pg_encoding_to_char" -> "CASE $1 WHEN 6 THEN 'UTF8' END";
          case "generate_subscripts" ->
              arguments.size() < 3
                  ? "generate_series(1, array_length($1, $2))"
                  : """
                  generate_series(CASE WHEN $3 THEN array_length($1, $2) ELSE 1 END,
                    CASE WHEN $3 THEN 1 ELSE array_length($1, $2) END, CASE WHEN $3 THEN -1 WHEN NOT $3 THEN 1 END)\
                  """;
          case "_pg_expandarray" ->
              "ROW(unnest($1), generate_series(1, cardinality($1)))::row(x smallint, n integer)";
          // NULL is PostgreSQL's result for an object that does not exist.
          case "shobj_description",
              "pg_get_expr",
              "pg_get_indexdef",
              "pg_get_constraintdef",
              "pg_get_partkeydef",
              "pg_get_ruledef",
              "pg_get_serial_sequence",
              "pg_get_function_result",
              "pg_get_function_arguments",
              "pg_get_statisticsobjdef_columns" ->
              "NULL::text";
          case "obj_description" ->
              COMMENT_BY_OID + "0" + (arguments.size() > 1 ? " AND catalog_name = $2)" : ")");
          case "col_description" -> COMMENT_BY_OID + "$2)";
          case "pg_table_size", "pg_relation_size", "pg_total_relation_size" ->
              "(SELECT size_bytes FROM pg_catalog.crossdock_sizes JOIN pg_catalog.crossdock_spellings USING (relation_oid) WHERE spelling = normalize_relation_name($1::text))";
          case "has_table_privilege", "has_any_column_privilege" ->
              definePrivilegeCheck("table", 2, arguments.size());
          case "has_column_privilege" -> definePrivilegeCheck("table", 3, arguments.size());
          case "has_schema_privilege" -> definePrivilegeCheck("schema", 2, arguments.size());
          case "has_database_privilege" -> definePrivilegeCheck("database", 2, arguments.size());
          case "pg_has_role" -> definePrivilegeCheck("role", 2, arguments.size());
          default -> null;
        };
    return definition == null ? null : expandDefinition(name, definition, arguments);
  }

  /** The arguments are an optional role, the object, for a column its name, and the privileges. */
  private static String definePrivilegeCheck(
      String objectKind, int requiredArgumentCount, int argumentCount) {
    int objectNumber = argumentCount > requiredArgumentCount ? 2 : 1;
    // The quoted aliases cannot hide a column of an argument.
    return """
    (string_to_array((SELECT "$privileges" FROM pg_catalog.crossdock_privileges AS "$access"("$role", "$kind", "$object", "$privileges")
                      WHERE "$role" = %s::text AND "$kind" = '%s' AND "$object" = %s($%d::text)), ',')
     && regexp_split_to_array(upper(trim($%d::text)), ' *, *'))
    """
        .formatted(
            objectNumber == 2 ? "$1" : "current_user",
            objectKind,
            objectKind.equals("table") ? "normalize_relation_name" : "",
            objectNumber,
            objectNumber + requiredArgumentCount - 1);
  }

  /**
   * The regproc columns of pg_type are text here. Drivers compare them with 0, which means no
   * function.
   */
  static SqlNode createOperatorCall(String operator, SqlNode left, SqlNode right) {
    return Set.of("=", "<>", "!=").contains(operator)
            && left instanceof SqlIdentifier column
            && Set.of("typinput", "typreceive").contains(column.names.getLast())
            && new Construct.Constant(Construct.ConstantKind.NUMBER, "0", null)
                .equals(SyntaxNodes.findConstruct(right))
        ? TextParser.parseMacro("$1::text %s '0'".formatted(operator), _ -> left)
        : SyntaxNodes.createCall(new Construct.Operator(operator), left, right);
  }

  static boolean isOidAlias(String typeName) {
    return Set.of("regclass", "regtype", "regnamespace", "regproc").contains(typeName);
  }

  /**
   * Expands a cast to a type such as regclass: a quoted name gives the OID, and an OID the name.
   */
  static SqlNode expandCast(String typeName, SqlNode operand) {
    Construct construct = SyntaxNodes.findConstruct(operand);
    if (typeName.equals("regclass") && construct instanceof Construct.Constant tableName) {
      Integer oid = CATALOG_TABLE_OIDS.get(tableName.text().replace("pg_catalog.", ""));
      if (oid != null) {
        return expandDefinition(typeName, oid + "::oid", List.of());
      }
    }
    boolean isName =
        construct instanceof Construct.Parameter
            || new Construct.Named("pg_get_serial_sequence").equals(construct)
            || (construct instanceof Construct.Constant constant
                && constant.kind() == Construct.ConstantKind.STRING);
    String definition =
        switch (typeName) {
          case "regclass" ->
              isName ? "to_regclass($1)" : "(SELECT " + RELATION_TEXT + RELATION_BY_OID;
          case "regtype" -> isName ? "to_regtype($1)" : "format_type($1, NULL)";
          case "regnamespace" ->
              isName
                  ? "to_regnamespace($1)"
                  : "(SELECT schema_name FROM pg_catalog.crossdock_schemas WHERE schema_oid = $1)";
          default -> "regexp_replace($1::text, '^pg_catalog\\.', '')";
        };
    return expandDefinition(typeName, definition, List.of(operand));
  }

  static SqlNode expandDefinition(String name, String definition, List<SqlNode> arguments) {
    // A definition can repeat an argument, so nested calls could grow exponentially.
    int[] nodeCount = {0};
    if (arguments.stream()
        .anyMatch(argument ->
            SyntaxNodes.containsConstruct(argument, _ -> ++nodeCount[0] > MAX_ARGUMENT_SIZE))) {
      throw new QueryException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "the arguments of %s have more than %d nodes".formatted(name, MAX_ARGUMENT_SIZE));
    }
    return SyntaxNodes.createCall(
        new Construct.Named(name),
        TextParser.parseMacro(
            definition,
            number -> {
              if (number > arguments.size()) {
                throw new QueryException(
                    SqlState.UNDEFINED_FUNCTION,
                    "function %s with %d arguments does not exist"
                        .formatted(name, arguments.size()));
              }
              return arguments.get(number - 1);
            }));
  }
}
