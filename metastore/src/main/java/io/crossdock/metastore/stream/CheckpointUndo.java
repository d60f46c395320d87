package io.crossdock.metastore.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.Garbage;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.plan.stream.SourceOffsets;
import io.crossdock.rpc.RecordCodec;
import io.crossdock.storage.StagingBlobStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a job needs to return to the time before one checkpoint, until the files of that checkpoint
 * and of all earlier ones are in the blob store.
 *
 * @param values the previous state manifests and watermarks
 * @param offsets the previous ones, by {@link SourceInput#key}
 * @param metadataLocations the previous ones, by table id
 * @param directories have the files that the checkpoint has added
 * @param garbage what the checkpoint has made unreachable, which a return needs
 */
public record CheckpointUndo(
    List<PreviousValue> values,
    Map<String, SourceOffsets> offsets,
    Map<String, String> metadataLocations,
    List<String> directories,
    List<Garbage> garbage) {
  /** The keys of one job are in the order of its checkpoints. */
  private static final Keyspace<CheckpointUndo> KEYSPACE =
      new Keyspace<>("stream_checkpoint_undo", CheckpointUndo.class);

  private static final List<Keyspace<?>> RESTORED_KEYSPACES =
      List.of(StreamCatalog.STATE_FILES, StreamCatalog.RANGES, StreamCatalog.WATERMARKS);

  /** {@code value} is encoded, or null if the key was absent. */
  public record PreviousValue(String keyspace, String key, byte @Nullable [] value) {}

  /**
   * Adds the undo of the checkpoint that {@code transaction} has, and moves its garbage there.
   *
   * @param outputs those that commit
   * @param directories those of their tasks' files
   */
  public static void stageUndo(
      MetadataTransaction transaction,
      String jobId,
      long checkpointId,
      List<StreamOutput> outputs,
      List<String> directories) {
    MetadataSnapshot snapshot = transaction.getSnapshot();
    CheckpointUndo undo =
        new CheckpointUndo(
            new ArrayList<>(),
            new TreeMap<>(),
            new TreeMap<>(),
            new ArrayList<>(directories),
            new ArrayList<>());
    for (Keyspace<?> keyspace : RESTORED_KEYSPACES) {
      for (String key : transaction.listWrittenKeys(keyspace)) {
        byte[] value = snapshot.get(keyspace, key).map(RecordCodec::encode).orElse(null);
        undo.values.add(new PreviousValue(keyspace.name(), key, value));
      }
    }
    outputs.stream()
        .flatMap(output -> output.listInputs().stream())
        .forEach(input -> undo.offsets.put(input.key(), StreamCatalog.getOffsets(snapshot, input)));
    for (String key : transaction.listWrittenKeys(Relations.KEYSPACE)) {
      Relation previous = snapshot.get(Relations.KEYSPACE, key).orElseThrow();
      String location =
          requireNonNull(transaction.get(Relations.KEYSPACE, key).orElseThrow().metadataLocation());
      undo.metadataLocations.put(previous.id(), requireNonNull(previous.metadataLocation()));
      if (StagingBlobStore.isStaged(location) && !location.equals(previous.metadataLocation())) {
        undo.directories.add(location.substring(0, location.lastIndexOf('/')));
      }
    }
    for (String key : transaction.listWrittenKeys(Garbage.KEYSPACE)) {
      undo.garbage.add(transaction.get(Garbage.KEYSPACE, key).orElseThrow());
      transaction.remove(Garbage.KEYSPACE, key);
    }
    transaction.put(KEYSPACE, buildKey(jobId, checkpointId), undo);
  }

  /** Removes the undo of a checkpoint whose files, and all earlier ones, are in the blob store. */
  public static void retireUndo(MetadataTransaction transaction, String jobId, long checkpointId) {
    retireUndo(transaction, buildKey(jobId, checkpointId));
  }

  /** Returns the Kafka time from which a replay of the job would read, or the highest long. */
  public static long findOldestEventMillis(MetadataSnapshot snapshot, String jobId) {
    return StreamCatalog.listState(snapshot, KEYSPACE, jobId).values().stream()
        .flatMap(undo -> undo.offsets.values().stream())
        .flatMap(offsets -> offsets.positions().values().stream())
        .mapToLong(SourceOffsets.Position::timeMillis)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /** Notes that all {@link PendingUploads} of the job are in the blob store. */
  public static void retireAll(MetadataTransaction transaction, String jobId) {
    listUndos(transaction, jobId).keySet().forEach(key -> retireUndo(transaction, key));
    transaction.remove(PendingUploads.KEYSPACE, jobId);
  }

  /**
   * Returns the job's state to its last uploaded checkpoint, and starts a {@link Replay}. The
   * tables and the offsets stay.
   */
  public static void rewindJob(MetadataTransaction transaction, String jobId) {
    Map<String, SourceOffsets> offsets = new HashMap<>();
    Map<String, String> metadataLocations = new HashMap<>();
    List<String> directories = new ArrayList<>();
    listUndos(transaction, jobId)
        .reversed()
        .forEach((key, undo) -> {
          for (PreviousValue previous : undo.values) {
            if (previous.value() == null) {
              transaction.removeEncoded(previous.keyspace(), previous.key());
            } else {
              transaction.putEncoded(previous.keyspace(), previous.key(), previous.value());
            }
          }
          offsets.putAll(undo.offsets);
          metadataLocations.putAll(undo.metadataLocations);
          directories.addAll(undo.directories);
          // Those are abandoned ones. The files are needed again, or are in the other directories.
          undo.garbage.forEach(garbage -> directories.addAll(garbage.directories()));
          transaction.remove(KEYSPACE, key);
        });
    transaction.remove(PendingUploads.KEYSPACE, jobId);
    Replay.startReplay(transaction, jobId, offsets, metadataLocations, directories);
  }

  private static void retireUndo(MetadataTransaction transaction, String key) {
    transaction
        .get(KEYSPACE, key)
        .orElseThrow()
        .garbage
        .forEach(garbage -> garbage.addTo(transaction));
    transaction.remove(KEYSPACE, key);
  }

  /** Only the holder of the job's lease writes them, so the read needs no condition. */
  private static SortedMap<String, CheckpointUndo> listUndos(
      MetadataTransaction transaction, String jobId) {
    return StreamCatalog.listState(transaction.getSnapshot(), KEYSPACE, jobId);
  }

  private static String buildKey(String jobId, long checkpointId) {
    return StreamCatalog.buildStateKey(jobId, HexFormat.of().toHexDigits(checkpointId));
  }
}
