package io.crossdock.connectors.kafka;

import io.crossdock.connectors.schema.FieldSelection;
import io.crossdock.connectors.schema.SchemaRegistry;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.SourceEncoding;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Detects that a new version of an Avro subject gives a default or a name to a field that an output
 * has read as NULL. See journal/avro-evolution.md. Not thread-safe.
 */
public final class AppliedVersions {
  private final String sourceName;
  private final FieldSelection selection;

  /** The lowest version with which the output can have read each schema, by its id. */
  private final Map<Integer, Integer> versions;

  private @Nullable Map<Integer, Integer> checkedVersions;

  /** The output reads the columns {@code columnNames} of {@code source}. */
  public AppliedVersions(
      SourceDefinition source, Collection<String> columnNames, Map<Integer, Integer> committed) {
    sourceName = source.name();
    versions = new HashMap<>(committed);
    DataType rowType =
        DataType.ofRow(
            source.columns().stream()
                .filter(column -> !source.metadataColumns().containsKey(column.name()))
                .filter(column ->
                    columnNames.contains(column.name())
                        || column.name().equals(source.eventTimeColumn()))
                .toList());
    selection =
        FieldSelection.forType(
            SourceEncoding.parseOptions(source.options()).envelope()
                    == SourceEncoding.Envelope.DEBEZIUM
                ? DataType.ofRow(List.of(new DataType.Field("after", rowType)))
                : rowType);
  }

  public Map<Integer, Integer> getVersions() {
    return Map.copyOf(versions);
  }

  /**
   * Records the versions of {@code chunk}'s reader, and returns the error of an output whose
   * earlier events have other values now. Must precede the decoding of {@code chunk}.
   */
  public Optional<QueryException> checkChunk(RecordChunk chunk) {
    SchemaRegistry registry = chunk.getRegistry();
    if (registry == null || registry.getAppliedVersions().equals(checkedVersions)) {
      return Optional.empty();
    }
    Map<Integer, Integer> current = registry.getAppliedVersions();
    current.forEach(versions::putIfAbsent);
    for (Map.Entry<Integer, Integer> entry : versions.entrySet()) {
      Optional<String> field = registry.findLaterField(entry.getKey(), entry.getValue(), selection);
      if (field.isPresent()) {
        return Optional.of(
            new QueryException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "this output has read events of source \"%s\" with schema %d and without the field \"%s\", which a later schema gives them; create the output again, or keep their NULLs with RESUME JOB ... SKIP MISSING OFFSETS"
                    .formatted(sourceName, entry.getKey(), field.get())));
      }
    }
    checkedVersions = current;
    return Optional.empty();
  }
}
