package io.crossdock.metastore.stream;

import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataSnapshot;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The digests of a registry's schemas that a source had when it was created or first queried. With
 * the fingerprints of its outputs, they let each new reader detect another registry at the same
 * address.
 */
public record SourceSchemas(String topicId, Map<Integer, Long> fingerprints) {
  /** By source id. */
  public static final Keyspace<SourceSchemas> KEYSPACE =
      new Keyspace<>("stream_source_schemas", SourceSchemas.class);

  /** Returns all known fingerprints of the source's topic, by schema id. */
  public static Map<Integer, Long> listFingerprints(
      MetadataSnapshot snapshot, String sourceId, @Nullable String topicId) {
    Map<Integer, Long> fingerprints = new TreeMap<>();
    snapshot
        .get(KEYSPACE, sourceId)
        .filter(schemas -> schemas.topicId.equals(topicId))
        .ifPresent(schemas -> fingerprints.putAll(schemas.fingerprints));
    snapshot.list(StreamCatalog.OUTPUTS).values().stream()
        .filter(output -> output.spec().sourceIds().contains(sourceId))
        .map(output -> StreamCatalog.getOffsets(snapshot, output.getInput(sourceId)))
        .filter(offsets -> Objects.equals(offsets.topicId(), topicId))
        .forEach(offsets -> fingerprints.putAll(offsets.schemaFingerprints()));
    return fingerprints;
  }
}
