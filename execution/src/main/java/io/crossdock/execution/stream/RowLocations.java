package io.crossdock.execution.stream;

import io.crossdock.vector.ColumnVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the file and position of each group's row in a view, and decides which rows a checkpoint
 * writes. A changed row is deleted from its file and written to a new one. Files merge like the
 * digits of a binary counter, so that there are logarithmically many and a row is copied
 * logarithmically often.
 *
 * <p>Locations are not stored. State that is loaded again rewrites all of its rows. Not
 * thread-safe.
 */
public final class RowLocations {
  private static final int NO_FILE = 0;
  private static final int MAX_FILE_COUNT = 12;

  /**
   * The changes of one checkpoint.
   *
   * @param groupIds the groups to write to the new file, ascending
   * @param deletedRows all deleted positions of each remaining file that has new ones; valid until
   *     the next plan
   */
  public record Rewrite(
      int[] groupIds, List<String> removedFiles, Map<String, BitSet> deletedRows) {}

  private static final class DataFile {
    final String path;
    final int slot;
    final BitSet deletedRows = new BitSet();
    int rowCount;
    int liveRowCount;
    boolean hasNewDeletions;

    DataFile(String path, int slot) {
      this.path = path;
      this.slot = slot;
    }
  }

  // Oldest first.
  private final List<DataFile> files = new ArrayList<>();
  private final @Nullable DataFile[] filesBySlot = new DataFile[MAX_FILE_COUNT + 1];
  private byte[] slots = new byte[0];
  private int[] positions = new int[0];

  /**
   * Deletes the rows of {@code changedGroups}. With {@code rewritesAll}, it replaces every file.
   */
  public Rewrite planRewrite(BitSet changedGroups, int groupCount, boolean rewritesAll) {
    if (slots.length < groupCount) {
      slots = Arrays.copyOf(slots, groupCount + groupCount / 4);
      positions = Arrays.copyOf(positions, slots.length);
    }
    for (int id = changedGroups.nextSetBit(0); id >= 0; id = changedGroups.nextSetBit(id + 1)) {
      DataFile file = filesBySlot[slots[id]];
      if (file != null) {
        file.deletedRows.set(positions[id]);
        file.liveRowCount--;
        file.hasNewDeletions = true;
        slots[id] = NO_FILE;
      }
    }
    int writtenRowCount = changedGroups.cardinality();
    boolean[] isRemoved = new boolean[filesBySlot.length];
    List<String> removedFiles = new ArrayList<>();
    Map<String, BitSet> deletedRows = new LinkedHashMap<>();
    boolean isFull = files.size() == MAX_FILE_COUNT;
    for (DataFile file : List.copyOf(files).reversed()) {
      if (rewritesAll
          || file.liveRowCount <= writtenRowCount
          || file.liveRowCount < file.rowCount / 2
          || (isFull && files.size() > MAX_FILE_COUNT / 2)) {
        writtenRowCount += file.liveRowCount;
        isRemoved[file.slot] = true;
        filesBySlot[file.slot] = null;
        files.remove(file);
        removedFiles.add(file.path);
      } else if (file.hasNewDeletions) {
        file.hasNewDeletions = false;
        deletedRows.put(file.path, file.deletedRows);
      }
    }
    int[] groupIds = new int[writtenRowCount];
    int count = 0;
    for (int id = 0; count < writtenRowCount; id++) {
      if (isRemoved[slots[id]] || changedGroups.get(id)) {
        slots[id] = NO_FILE;
        groupIds[count++] = id;
      }
    }
    return new Rewrite(groupIds, removedFiles, deletedRows);
  }

  /** Starts the file that receives the following rows. */
  public void addFile(String path) {
    int slot = NO_FILE + 1;
    while (filesBySlot[slot] != null) {
      slot++;
    }
    DataFile file = new DataFile(path, slot);
    filesBySlot[slot] = file;
    files.add(file);
  }

  /**
   * Records that the rows of the first {@code count} of {@code groupIds} were appended to the
   * newest file.
   */
  public void addRows(ColumnVector groupIds, int count) {
    DataFile file = files.getLast();
    for (int row = 0; row < count; row++) {
      int id = groupIds.getInt(row);
      slots[id] = (byte) file.slot;
      positions[id] = file.rowCount + row;
    }
    file.rowCount += count;
    file.liveRowCount += count;
  }

  public List<String> getFilePaths() {
    return files.stream().map(file -> file.path).toList();
  }

  public long getRetainedBytes() {
    return (long) slots.length * (Byte.BYTES + Integer.BYTES);
  }
}
