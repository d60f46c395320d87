package io.crossdock.master.statement.stream;

import io.crossdock.master.statement.query.StatementContext;
import io.crossdock.metastore.stream.StreamOptions;
import io.crossdock.plan.EventFormat;
import io.crossdock.plan.RecordField;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.TimeZones;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** Validates the columns and clauses of a source, and converts them to its definition. */
final class SourceDeclarations {
  private SourceDeclarations() {}

  static SourceDefinition createDefinition(
      QualifiedName name, Statement.CreateSource create, StatementContext context) {
    Statement.Watermark watermark = create.watermark();
    if (watermark != null) {
      DataType type = getColumnType(create, watermark.columnName(), "WATERMARK");
      if (type.kind() != TypeKind.TIMESTAMP && type.kind() != TypeKind.TIMESTAMPTZ) {
        throw new QueryException(
            SqlState.DATATYPE_MISMATCH,
            "column \"%s\" of the WATERMARK clause has type %s, not a timestamp type"
                .formatted(watermark.columnName(), type));
      }
      if (!create.primaryKey().isEmpty()) {
        context.addNotice(
            "WATERMARK has no effect with PRIMARY KEY, because a row can change at any time");
        watermark = null;
      }
    }
    for (String columnName : create.primaryKey()) {
      DataType type = getColumnType(create, columnName, "PRIMARY KEY");
      if (type.isNested() || type.isJson()) {
        throw QueryException.createUnsupported(
            "PRIMARY KEY column \"%s\" of type %s".formatted(columnName, type));
      }
      if (Collections.frequency(create.primaryKey(), columnName) > 1) {
        throw new QueryException(
            SqlState.DUPLICATE_COLUMN,
            "column \"%s\" appears twice in the primary key".formatted(columnName));
      }
    }

    Map<String, String> storedOptions =
        EventFormat.addTimeZone(
            EventFormat.addUnitCheck(create.options()),
            TimeZones.parseZone(context.getEvaluationContext().timeZone()));
    if (!create.primaryKey().isEmpty()) {
      storedOptions.put(SourceDefinition.ORIGIN_COLUMNS, "true");
    }
    SourceDefinition source =
        new SourceDefinition(
            name.toString(),
            List.of(),
            watermark == null ? null : watermark.columnName(),
            watermark == null ? 0 : watermark.delayMicros(),
            storedOptions,
            List.of(),
            Map.of(),
            create.primaryKey());
    for (Statement.ColumnDefinition column : create.columns()) {
      source = addColumn(source, column);
    }
    StreamOptions.checkSourceOptions(source.withOptions(create.options()));
    StreamOptions.checkNumericTimeZone(source);
    return source;
  }

  static SourceDefinition addColumn(SourceDefinition source, Statement.ColumnDefinition column) {
    if (source.listScanColumns().stream()
        .anyMatch(existing -> existing.name().equals(column.name()))) {
      throw new QueryException(
          SqlState.DUPLICATE_COLUMN,
          "column \"%s\" specified more than once".formatted(column.name()));
    }
    RecordField metadata = column.metadata();
    if (metadata != null
        && (column.type().containsType(DataType::isBlankPadded)
            || metadata.listTypes().stream()
                .noneMatch(column.type()::equalsIgnoringTextVariants))) {
      throw new QueryException(
          SqlState.DATATYPE_MISMATCH,
          "METADATA column \"%s\" has type %s, not one of %s"
              .formatted(column.name(), column.type(), metadata.listTypes()));
    }
    return source.withAddedColumn(
        new DataType.Field(column.name(), column.type()), column.isNotNull(), metadata);
  }

  private static DataType getColumnType(
      Statement.CreateSource create, String columnName, String clauseName) {
    return create.columns().stream()
        .filter(column -> column.name().equals(columnName))
        .findFirst()
        .orElseThrow(() ->
            new QueryException(
                SqlState.UNDEFINED_COLUMN,
                "column \"%s\" of the %s clause does not exist".formatted(columnName, clauseName)))
        .type();
  }
}
