package io.crossdock.execution.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.crossdock.execution.testing.TestRows;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.stream.StateFileManifest.Table;
import io.crossdock.plan.table.DeletionVectorLocation;
import io.crossdock.plan.table.WrittenDeletionVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A view and its error table in memory, whose changes take effect at {@link #commitChanges}. */
public final class MemoryViewSink implements ViewSink {
  private record DataFile(Table table, List<RowBatch> batches) {}

  private final Map<String, DataFile> files = new HashMap<>();
  private final Map<String, BitSet> deletedRowsByFile = new HashMap<>();
  private final List<Runnable> pendingChanges = new ArrayList<>();
  private final Map<Long, Map<String, DataFile>> newFilesByCheckpoint = new HashMap<>();
  private int fileCount;
  private long writtenRowCount;

  @Override
  public RowFileWriter createFile(Table table, long checkpointId, boolean isCompressed) {
    String path = "file-" + fileCount++;
    DataFile file = new DataFile(table, new ArrayList<>());
    return new RowFileWriter() {
      private int rowCount;

      @Override
      public String getPath() {
        return path;
      }

      @Override
      public int getRowCount() {
        return rowCount;
      }

      @Override
      public void appendBatch(RowBatch rows) {
        file.batches().add(rows.copy());
        rowCount += rows.rowCount();
        writtenRowCount += rows.rowCount();
      }

      @Override
      public CompletableFuture<?> getBlockingFuture() {
        return null;
      }

      @Override
      public CompletableFuture<?> finish() {
        newFilesByCheckpoint.computeIfAbsent(checkpointId, _ -> new HashMap<>()).put(path, file);
        return CompletableFuture.completedFuture(null);
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void removeFile(Table table, String path) {
    pendingChanges.add(() -> {
      assertThat(files.remove(path).table()).isEqualTo(table);
      deletedRowsByFile.remove(path);
    });
  }

  @Override
  public List<ScalarValue> buildErrorRow(String keys, String reason) {
    ScalarValue none = ScalarValue.ofNull();
    return List.of(none, none, none, ScalarValue.ofText(keys), ScalarValue.ofText(reason));
  }

  @Override
  public CompletableFuture<BitSet> readDeletionVector(DeletionVectorLocation location) {
    BitSet positions = deletedRowsByFile.get(location.path());
    assertThat((long) positions.cardinality()).isEqualTo(location.deletedRowCount());
    return CompletableFuture.completedFuture((BitSet) positions.clone());
  }

  @Override
  public CompletableFuture<List<WrittenDeletionVector>> writeDeletionVectors(
      Table table, long checkpointId, Map<String, BitSet> positionsByPath) {
    List<WrittenDeletionVector> vectors = new ArrayList<>();
    positionsByPath.forEach((path, positions) -> {
      BitSet copy = (BitSet) positions.clone();
      pendingChanges.add(() -> {
        assertThat(files.get(path).table()).isEqualTo(table);
        deletedRowsByFile.put(path, copy);
      });
      vectors.add(
          new WrittenDeletionVector(
              path, new DeletionVectorLocation(path, 0, 0, copy.cardinality()), 0));
    });
    return CompletableFuture.completedFuture(vectors);
  }

  @Override
  public void addRowError(String payload, String reason, long weight) {
    if (weight < 0) {
      return;
    }
    RowBuffer rows =
        new RowBuffer(OutputSpec.ERROR_FIELDS.stream().map(DataType.Field::type).toList());
    rows.appendValues(buildErrorRow(payload, reason));
    pendingChanges.add(() ->
        files.put("file-" + fileCount++, new DataFile(Table.ERRORS, List.of(rows.getBatch()))));
  }

  public void commitChanges(long checkpointId) {
    Optional.ofNullable(newFilesByCheckpoint.remove(checkpointId)).ifPresent(files::putAll);
    pendingChanges.forEach(Runnable::run);
    pendingChanges.clear();
  }

  public void discardChanges() {
    pendingChanges.clear();
  }

  int getLiveFileCount() {
    return files.size();
  }

  long getWrittenRowCount() {
    return writtenRowCount;
  }

  boolean hasDeletionVectors() {
    return !deletedRowsByFile.isEmpty();
  }

  public List<List<Object>> readRows(Table table) {
    List<List<Object>> rows = new ArrayList<>();
    Maps.filterValues(files, file -> file.table() == table)
        .forEach((path, file) -> {
          BitSet deletedRows = deletedRowsByFile.getOrDefault(path, new BitSet());
          int position = 0;
          for (RowBatch batch : file.batches()) {
            for (List<Object> row : TestRows.readRows(batch)) {
              if (!deletedRows.get(position++)) {
                rows.add(row);
              }
            }
          }
        });
    return rows;
  }
}
