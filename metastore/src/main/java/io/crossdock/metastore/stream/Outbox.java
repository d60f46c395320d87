package io.crossdock.metastore.stream;

import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.Garbage;
import io.crossdock.protocol.stream.MessageBatch;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/**
 * The messages of Kafka sinks that checkpoints have committed, until Kafka is known to have them.
 */
public final class Outbox {
  private record PublishedBatch(long checkpointId) {}

  /** The keys of one output are in the order of its checkpoints. */
  private static final Keyspace<MessageBatch> BATCHES =
      new Keyspace<>("stream_outbox", MessageBatch.class);

  /** By output id. */
  private static final Keyspace<PublishedBatch> PUBLISHED =
      new Keyspace<>("stream_published", PublishedBatch.class);

  private Outbox() {}

  /** Returns the oldest first. */
  public static List<MessageBatch> listBatches(MetadataSnapshot snapshot, String outputId) {
    return List.copyOf(StreamCatalog.listState(snapshot, BATCHES, outputId).values());
  }

  /** Returns the files of all sinks. */
  public static Stream<String> streamFiles(MetadataView view) {
    return view.list(BATCHES).values().stream()
        .flatMap(batch -> batch.files().stream())
        .map(file -> file.path());
  }

  /** Returns the checkpoint of the last removed batch, or 0. */
  public static long getPublishedId(MetadataView view, String outputId) {
    return view.get(PUBLISHED, outputId).map(PublishedBatch::checkpointId).orElse(0L);
  }

  public static void addBatch(
      MetadataTransaction transaction, String outputId, MessageBatch batch) {
    transaction.put(BATCHES, buildKey(outputId, batch), batch);
  }

  /** Removes the batches up to {@code checkpointId}, with their files. */
  public static void removeBatches(
      MetadataTransaction transaction, String outputId, long checkpointId) {
    List<String> paths = new ArrayList<>();
    for (MessageBatch batch : listBatches(transaction.getSnapshot(), outputId)) {
      if (batch.checkpointId() <= checkpointId) {
        transaction.remove(BATCHES, buildKey(outputId, batch));
        transaction.put(PUBLISHED, outputId, new PublishedBatch(batch.checkpointId()));
        batch.files().forEach(file -> paths.add(file.path()));
      }
    }
    Garbage.addFiles(transaction, paths);
  }

  /** For a sink that is dropped or gets a new transactional id. */
  public static void removeProgress(MetadataTransaction transaction, String outputId) {
    transaction.remove(PUBLISHED, outputId);
  }

  private static String buildKey(String outputId, MessageBatch batch) {
    return StreamCatalog.buildStateKey(outputId, HexFormat.of().toHexDigits(batch.checkpointId()));
  }
}
