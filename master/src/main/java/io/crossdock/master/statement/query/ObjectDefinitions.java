package io.crossdock.master.statement.query;

import static io.crossdock.sql.QualifiedName.quoteIdentifier;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Streams;
import io.crossdock.catalog.IcebergTable;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.FunctionDefinition;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Relation.Rows;
import io.crossdock.sql.RelationResolver;
import io.crossdock.sql.Statement;
import io.crossdock.sql.api.SqlParser;
import io.crossdock.sql.syntax.TypeName;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The results of SHOW CREATE. Each has the object's current name. */
final class ObjectDefinitions {
  /** The relation {@code "name$function"} describes a function. */
  static final String FUNCTION_SUFFIX = "$function";

  private ObjectDefinitions() {}

  static Rows describeRelation(Relation relation, StatementScope scope) {
    String name = formatName(relation.schemaName(), relation.name());
    return createRows(
        switch (relation.kind()) {
          case TABLE -> formatTable(name, scope.loadTable(relation));
          case VIEW ->
              "CREATE VIEW %s%s AS %s"
                  .formatted(
                      name,
                      formatColumnNames(requireNonNullElse(relation.viewColumnNames(), List.of())),
                      relation.definitionSql());
          case MATERIALIZED_VIEW -> {
            Statement.CreateMaterializedView create =
                (Statement.CreateMaterializedView)
                    SqlParser.parseStatements(requireNonNull(relation.definitionSql()))
                        .getFirst()
                        .statement();
            yield "CREATE MATERIALIZED VIEW %s%s%s AS %s"
                .formatted(
                    name,
                    formatColumnNames(
                        scope.loadTable(relation).getColumns().stream()
                            .map(TableColumn::name)
                            .toList()),
                    formatOptions(create.options()),
                    create.query().sql());
          }
          case SOURCE -> throw QueryException.createUnsupported("SHOW CREATE of a source");
        });
  }

  static Rows describeFunction(QualifiedName name, RelationResolver resolver) {
    RelationResolver.ResolvedFunction function =
        resolver
            .findFunction(name)
            .orElseThrow(() ->
                new QueryException(
                    SqlState.UNDEFINED_FUNCTION, "function \"%s\" does not exist".formatted(name)));
    FunctionDefinition definition = function.definition();
    String parameters =
        Streams.zip(
                definition.parameterNames().stream(),
                definition.parameterTypes().stream(),
                (parameterName, type) ->
                    parameterName.isEmpty() ? type : quoteIdentifier(parameterName) + " " + type)
            .collect(Collectors.joining(", "));
    return createRows(
        "CREATE FUNCTION %s(%s) RETURNS %s%s RETURN %s"
            .formatted(
                formatName(function.schemaName(), name.name()),
                parameters,
                definition.resultType(),
                definition.isStrict() ? " STRICT" : "",
                definition.body()));
  }

  private static String formatTable(String name, IcebergTable table) {
    String columns =
        table.getColumns().stream()
            .map(column ->
                "  %s %s%s"
                    .formatted(
                        quoteIdentifier(column.name()),
                        TypeName.formatDeclaration(column.type(), column.modifier()),
                        column.nullable() ? "" : " NOT NULL"))
            .collect(Collectors.joining(",\n"));
    return "CREATE TABLE %s (\n%s\n)%s".formatted(name, columns, formatOptions(table.getOptions()));
  }

  private static String formatColumnNames(List<String> names) {
    return names.isEmpty()
        ? ""
        : names.stream()
            .map(QualifiedName::quoteIdentifier)
            .collect(Collectors.joining(", ", " (", ")"));
  }

  private static String formatOptions(Map<String, String> options) {
    return options.isEmpty()
        ? ""
        : new TreeMap<>(options)
            .entrySet().stream()
                .map(option ->
                    "%s = '%s'".formatted(option.getKey(), option.getValue().replace("'", "''")))
                .collect(Collectors.joining(", ", " WITH (", ")"));
  }

  private static String formatName(String schemaName, String name) {
    return quoteIdentifier(schemaName) + "." + quoteIdentifier(name);
  }

  private static Rows createRows(String definition) {
    return new Rows(
        List.of(new DataType.Field("definition", DataType.TEXT)),
        List.of(List.of(ScalarValue.ofText(definition))));
  }
}
