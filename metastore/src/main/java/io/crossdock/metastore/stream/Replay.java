package io.crossdock.metastore.stream;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.Garbage;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.plan.stream.SourceOffsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The outputs of a job that compute their lost checkpoints again. Their tables and offsets in the
 * catalog stay those of the last lost checkpoint, so nothing goes back. Their commits advance a
 * private position instead, which replaces the visible one once it has all its events.
 *
 * @param positions by output id
 * @param directories have the files of the lost checkpoints, which are deleted at the end
 */
public record Replay(Map<String, Position> positions, List<String> directories) {
  /** By job id. */
  public static final Keyspace<Replay> KEYSPACE = new Keyspace<>("stream_replays", Replay.class);

  private static final int MAX_DIRECTORIES_PER_ENTRY = 1000;

  /**
   * The progress of one output.
   *
   * @param offsets by {@link SourceInput#key}
   * @param metadataLocations by table id
   */
  public record Position(
      Map<String, SourceOffsets> offsets, Map<String, String> metadataLocations) {
    static Position readPosition(MetadataTransaction transaction, StreamOutput output) {
      Position position = new Position(new TreeMap<>(), new TreeMap<>());
      for (SourceInput input : output.listInputs()) {
        position.offsets.put(input.key(), StreamCatalog.getOffsets(transaction, input));
      }
      for (String tableId : List.of(output.tableId(), output.errorTableId())) {
        StreamCatalog.readRelationById(transaction, tableId)
            .map(Relation::metadataLocation)
            .ifPresent(location -> position.metadataLocations.put(tableId, location));
      }
      return position;
    }

    void writePosition(MetadataTransaction transaction) {
      offsets.forEach((key, value) -> transaction.put(StreamCatalog.OFFSETS, key, value));
      metadataLocations.forEach((tableId, location) ->
          StreamCatalog.readRelationById(transaction, tableId)
              .ifPresent(table ->
                  Relations.putRelation(transaction, table.withMetadataLocation(location))));
    }

    boolean includes(Position other) {
      return other.offsets.entrySet().stream()
          .allMatch(input ->
              input.getValue().positions().keySet().stream()
                  .allMatch(id ->
                      requireNonNull(offsets.get(input.getKey())).getNextOffset(id)
                          >= input.getValue().getNextOffset(id)));
    }
  }

  public static boolean isReplaying(MetadataView view, StreamOutput output) {
    return view.get(KEYSPACE, output.spec().jobId())
        .filter(replay -> replay.positions.containsKey(output.getId()))
        .isPresent();
  }

  /** Returns the offsets at which the tasks of {@code input} start. */
  public static SourceOffsets getStartOffsets(MetadataView view, String jobId, SourceInput input) {
    return view.get(KEYSPACE, jobId)
        .map(replay -> replay.positions.get(input.outputId()))
        .map(position -> position.offsets.get(input.key()))
        .orElseGet(() -> StreamCatalog.getOffsets(view, input));
  }

  /** Runs {@code checkpoint}, which writes the offsets and tables of the {@code outputs}. */
  public static void stageCheckpoint(
      MetadataTransaction transaction,
      String jobId,
      List<StreamOutput> outputs,
      Runnable checkpoint) {
    Replay replay = transaction.getSnapshot().get(KEYSPACE, jobId).orElse(null);
    if (replay == null) {
      checkpoint.run();
      return;
    }
    Map<String, Position> positions = new TreeMap<>(replay.positions);
    Map<StreamOutput, Position> visiblePositions = new LinkedHashMap<>();
    for (StreamOutput output : outputs) {
      Position position = positions.remove(output.getId());
      if (position != null) {
        visiblePositions.put(output, Position.readPosition(transaction, output));
        position.writePosition(transaction);
      }
    }
    checkpoint.run();
    visiblePositions.forEach((output, visible) -> {
      Position reached = Position.readPosition(transaction, output);
      if (!reached.includes(visible)) {
        positions.put(output.getId(), reached);
        visible.writePosition(transaction);
      }
    });
    positions.keySet().removeIf(id -> transaction.get(StreamCatalog.OUTPUTS, id).isEmpty());
    if (positions.isEmpty()) {
      removeReplay(transaction, jobId);
    } else {
      transaction.put(KEYSPACE, jobId, new Replay(positions, replay.directories));
    }
  }

  public static void removeReplay(MetadataTransaction transaction, String jobId) {
    transaction
        .get(KEYSPACE, jobId)
        .ifPresent(replay -> {
          transaction.remove(KEYSPACE, jobId);
          Lists.partition(replay.directories, MAX_DIRECTORIES_PER_ENTRY)
              .forEach(part -> new Garbage(List.of(), part, List.of()).addTo(transaction));
        });
  }

  /** The maps have the values of the last uploaded checkpoint, as far as later ones wrote them. */
  static void startReplay(
      MetadataTransaction transaction,
      String jobId,
      Map<String, SourceOffsets> offsets,
      Map<String, String> metadataLocations,
      List<String> directories) {
    Map<String, Position> positions = new TreeMap<>();
    for (StreamOutput output : StreamCatalog.listOutputs(transaction.getSnapshot(), jobId)) {
      if (output.listInputs().stream().anyMatch(input -> offsets.containsKey(input.key()))) {
        Position position = Position.readPosition(transaction, output);
        position.offsets.replaceAll(offsets::getOrDefault);
        position.metadataLocations.replaceAll(metadataLocations::getOrDefault);
        positions.put(output.getId(), position);
      }
    }
    transaction.put(KEYSPACE, jobId, new Replay(positions, directories));
  }
}
