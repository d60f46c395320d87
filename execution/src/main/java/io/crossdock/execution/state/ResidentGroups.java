package io.crossdock.execution.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import io.crossdock.plan.stream.StateKey;
import io.crossdock.vector.DataType;
import io.crossdock.vector.IntVector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The groups that stay in a store's table after a flush, and where each is stored. They have their
 * whole state, so the next flush needs no lookup for them. Their ids precede those of all other
 * groups. Not thread-safe.
 */
final class ResidentGroups {

  private final List<@Nullable StateFile> files = new ArrayList<>();
  private final IntVector locations = new IntVector(DataType.INTEGER);
  private final BitSet changedIds = new BitSet();

  /** The groups of the file that is being written. */
  private final IntVector unassignedIds = new IntVector(DataType.INTEGER);

  private final long lastNonResidentRunNumber;
  private final StateKey nonResidentEndKey;

  /**
   * Starts with no groups. Every group that is written later is resident, and merges move rows only
   * to older runs, so the other groups stay within the runs and keys of {@code storedFiles}.
   */
  ResidentGroups(List<StateFile> storedFiles) {
    lastNonResidentRunNumber =
        storedFiles.stream().mapToLong(StateFile::getRunNumber).max().orElse(-1);
    nonResidentEndKey =
        storedFiles.stream().map(StateFile::getEndKey).reduce(StateKey.MIN, Comparators::max);
  }

  /** Returns the newest run that can have a group that is not resident, or -1. */
  long getLastNonResidentRunNumber() {
    return lastNonResidentRunNumber;
  }

  /** Returns the key from which all stored groups are resident. */
  StateKey getNonResidentEndKey() {
    return nonResidentEndKey;
  }

  int getCount() {
    return files.size();
  }

  void markChanged(int[] ids, int count) {
    for (int i = 0; i < count; i++) {
      changedIds.set(ids[i]);
    }
  }

  /**
   * Returns the ascending ids of the changed groups and of those that are not resident, or all ids
   * if at most {@code maxUnchangedCount} others remain.
   */
  int[] listChangedIds(int groupCount, long maxUnchangedCount) {
    changedIds.set(getCount(), groupCount);
    if (!changedIds.isEmpty() && groupCount - changedIds.cardinality() <= maxUnchangedCount) {
      changedIds.set(0, groupCount);
    }
    return changedIds.stream().toArray();
  }

  /** Returns the files that have the current row of one of the ascending {@code ids}. */
  List<StateFile> listFiles(int[] ids) {
    Set<StateFile> found = new LinkedHashSet<>();
    StateFile previous = null;
    for (int i = 0; i < ids.length && ids[i] < getCount(); i++) {
      StateFile file = getFile(ids[i]);
      if (file != previous) {
        found.add(file);
        previous = file;
      }
    }
    return List.copyOf(found);
  }

  /** Marks the current rows of {@code ids} as superseded, and makes all groups resident. */
  void startFlush(int[] ids, int groupCount) {
    for (int i = 0; i < ids.length && ids[i] < getCount(); i++) {
      StateFile file = getFile(ids[i]);
      file.deleteRow(locations.getInt(ids[i]));
      file.addSupersededRows(1);
    }
    changedIds.clear();
    files.addAll(Collections.nCopies(groupCount - getCount(), null));
    locations.resize(groupCount);
  }

  /** Returns the file that has the current row of the group. */
  StateFile getFile(int id) {
    return requireNonNull(files.get(id));
  }

  /** Records that the group is in the file of the next {@link #assignFile}. */
  void setLocation(int id, int location) {
    locations.getValues()[id] = location;
    unassignedIds.appendInt(id);
  }

  void assignFile(StateFile file) {
    for (int i = 0; i < unassignedIds.getSize(); i++) {
      files.set(unassignedIds.getInt(i), file);
    }
    unassignedIds.clear();
  }

  long getRetainedBytes() {
    // A reference to a file is as large as a location.
    return 2 * locations.getRetainedBytes() + unassignedIds.getRetainedBytes();
  }
}
