package io.crossdock.plan;

import io.crossdock.vector.DataType;
import java.util.List;
import java.util.Map;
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
    Map<String, String> options) {

  public SourceDefinition withOptions(Map<String, String> newOptions) {
    return new SourceDefinition(name, columns, eventTimeColumn, watermarkDelayMicros, newOptions);
  }
}
