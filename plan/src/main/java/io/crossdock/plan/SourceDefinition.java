package io.crossdock.plan;

import static java.util.Objects.requireNonNullElse;

import io.crossdock.vector.DataType;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@code CREATE SOURCE}.
 *
 * @param eventTimeColumn the name of the column of the {@code WATERMARK} clause
 * @param options the {@code WITH} options, such as {@code bootstrap_servers} and {@code topic}
 */
public record SourceDefinition(
    String name,
    List<DataType.Field> columns,
    @Nullable String eventTimeColumn,
    long watermarkDelayMicros,
    Map<String, String> options,
    List<String> notNullColumns) {
  public SourceDefinition {
    // A stored definition can lack the component.
    notNullColumns = requireNonNullElse(notNullColumns, List.of());
  }

  /** Creates a source whose columns are all nullable. */
  public SourceDefinition(
      String name,
      List<DataType.Field> columns,
      @Nullable String eventTimeColumn,
      long watermarkDelayMicros,
      Map<String, String> options) {
    this(name, columns, eventTimeColumn, watermarkDelayMicros, options, List.of());
  }

  public SourceDefinition withName(String newName) {
    return new SourceDefinition(
        newName, columns, eventTimeColumn, watermarkDelayMicros, options, notNullColumns);
  }

  public SourceDefinition withOptions(Map<String, String> newOptions) {
    return new SourceDefinition(
        name, columns, eventTimeColumn, watermarkDelayMicros, newOptions, notNullColumns);
  }

  public SourceDefinition withAddedColumn(DataType.Field column, boolean isNotNull) {
    return new SourceDefinition(
        name,
        Stream.concat(columns.stream(), Stream.of(column)).toList(),
        eventTimeColumn,
        watermarkDelayMicros,
        options,
        isNotNull
            ? Stream.concat(notNullColumns.stream(), Stream.of(column.name())).toList()
            : notNullColumns);
  }
}
