package io.crossdock.execution.state;

import io.crossdock.execution.operator.Resources;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.plan.stream.StateFileManifest.Table;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Writes the view's rows and error rows for the groups of one state file. Not thread-safe. */
final class ViewRowWriter implements ResultProjector.Listener, AutoCloseable {
  private final ViewSink sink;
  private final CheckpointBuilder checkpoint;
  private final boolean isCompressed;
  private final Map<Table, ViewSink.RowFileWriter> writers = new EnumMap<>(Table.class);
  private final IntVector locations = new IntVector(DataType.INTEGER);
  private final RowBuffer errorRow =
      new RowBuffer(OutputSpec.ERROR_FIELDS.stream().map(DataType.Field::type).toList());
  private int[] groupIds = new int[0];

  /** The index in {@code groupIds} of the latest outcome. Outcomes arrive in that order. */
  private int groupIndex;

  private long maxRowBytes;

  ViewRowWriter(ViewSink sink, CheckpointBuilder checkpoint, boolean isCompressed) {
    this.sink = sink;
    this.checkpoint = checkpoint;
    this.isCompressed = isCompressed;
  }

  /** Returns the vector that receives the location of each of {@code ids} as it is projected. */
  IntVector startBatch(int[] ids) {
    groupIds = ids;
    groupIndex = 0;
    maxRowBytes = 0;
    locations.reset(ids.length);
    Arrays.fill(locations.getValues(), 0, ids.length, StateFile.NO_LOCATION);
    return locations;
  }

  /** Writes rows that belong to no group, and returns their locations. */
  IntVector writeRows(RowBatch rows) {
    ViewSink.RowFileWriter writer = getWriter(Table.DATA);
    int position = writer.getRowCount();
    locations.reset(rows.rowCount());
    for (int row = 0; row < rows.rowCount(); row++) {
      locations.getValues()[row] = StateFile.encodeLocation(Table.DATA, position + row);
    }
    writer.appendBatch(rows);
    return locations;
  }

  @Override
  public void onRows(RowBatch rows, ColumnVector rowGroupIds) {
    ViewSink.RowFileWriter writer = getWriter(Table.DATA);
    int position = writer.getRowCount();
    for (int row = 0; row < rows.rowCount(); row++) {
      setLocation(rowGroupIds.getInt(row), Table.DATA, position + row);
    }
    maxRowBytes = Math.max(maxRowBytes, rows.getMaxRowBytes());
    writer.appendBatch(rows);
  }

  @Override
  public void onError(int groupId, String keys, String reason) {
    ViewSink.RowFileWriter writer = getWriter(Table.ERRORS);
    setLocation(groupId, Table.ERRORS, writer.getRowCount());
    errorRow.clear();
    errorRow.appendValues(sink.buildErrorRow(keys, reason));
    writer.appendBatch(errorRow.getBatch());
  }

  /** Returns the size of the largest row of the latest batch. */
  long getMaxRowBytes() {
    return maxRowBytes;
  }

  @Nullable CompletableFuture<?> getBlockingFuture() {
    for (ViewSink.RowFileWriter writer : writers.values()) {
      CompletableFuture<?> future = writer.getBlockingFuture();
      if (future != null) {
        return future;
      }
    }
    return null;
  }

  /** Ends the files, and returns them in the order of their tables. */
  List<StateFileManifest.RowFile> finishFiles() {
    List<StateFileManifest.RowFile> files = new ArrayList<>();
    writers.forEach((table, writer) -> {
      checkpoint.addWrite(writer.finish());
      files.add(new StateFileManifest.RowFile(table, writer.getPath(), null));
    });
    writers.clear();
    return files;
  }

  @Override
  public void close() {
    Resources.closeAll(writers.values());
  }

  private void setLocation(int groupId, Table table, int position) {
    while (groupIds[groupIndex] != groupId) {
      groupIndex++;
    }
    locations.getValues()[groupIndex] = StateFile.encodeLocation(table, position);
  }

  private ViewSink.RowFileWriter getWriter(Table table) {
    return writers.computeIfAbsent(
        table, _ -> sink.createFile(table, checkpoint.getCheckpointId(), isCompressed));
  }
}
