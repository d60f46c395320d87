package io.crossdock.worker.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.exchange.SegmentRef;
import io.crossdock.execution.stream.GroupState;
import io.crossdock.execution.stream.RowLocations;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.protocol.stream.RangeManifest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive windows of one key group. It is the unit in which state is stored, loaded and
 * evicted, and owns its files in the view. Not thread-safe.
 */
final class WindowRange {
  /** The state of a range while it is in memory. */
  static final class Contents {
    final GroupState groups;
    final RowLocations locations = new RowLocations();
    final BitSet changedGroups = new BitSet();

    /** The error of each group whose output fails. */
    final SortedMap<Integer, String> errors = new TreeMap<>();

    /**
     * False until all rows have been written once. The range's files are until then those of an
     * earlier copy.
     */
    boolean hasLocations;

    Contents(AggregationPlan plan) {
      groups = new GroupState(plan, List.of());
    }

    long getRetainedBytes() {
      return groups.getRetainedBytes() + locations.getRetainedBytes() + errors.size() * 200L;
    }
  }

  final String id;
  long firstWindow;
  long lastWindow;

  /** Exact after each checkpoint; an estimate while windows are assigned. */
  long groupCount;

  /** The size of the contents at the last write. */
  long memoryBytes;

  @Nullable SegmentRef base;
  final List<SegmentRef> deltas = new ArrayList<>();
  long deltaRowCount;
  List<String> dataFiles = List.of();
  List<String> errorFiles = List.of();

  /**
   * Until the first write after a change of the view's parallelism, the ranges of the earlier key
   * groups that hold the groups of this one.
   */
  final List<WindowRange> predecessors = new ArrayList<>();

  @Nullable Contents contents;
  long lastUpdateMicros;

  WindowRange(String id, long window) {
    this.id = id;
    firstWindow = window;
    lastWindow = window;
  }

  static WindowRange restore(RangeManifest manifest) {
    WindowRange range = new WindowRange(manifest.id(), manifest.firstWindow());
    range.lastWindow = manifest.lastWindow();
    range.groupCount = manifest.groupCount();
    range.memoryBytes = manifest.memoryBytes();
    range.base = manifest.base();
    range.deltas.addAll(manifest.deltas());
    range.deltaRowCount = manifest.deltaRowCount();
    range.dataFiles = manifest.dataFiles();
    range.errorFiles = manifest.errorFiles();
    return range;
  }

  RangeManifest toManifest(int keyGroup, int keyGroupCount) {
    return new RangeManifest(
        keyGroup,
        keyGroupCount,
        id,
        firstWindow,
        lastWindow,
        groupCount,
        memoryBytes,
        base,
        List.copyOf(deltas),
        deltaRowCount,
        dataFiles,
        errorFiles);
  }

  List<SegmentRef> getSegments() {
    return Stream.concat(Stream.ofNullable(base), deltas.stream()).toList();
  }

  /** Returns true if the range has one segment and at most one data file. */
  boolean isCompact() {
    return getSegments().size() <= 1 && dataFiles.size() <= 1;
  }

  Contents getContents() {
    return requireNonNull(contents, "the range is not in memory");
  }

  long getRetainedBytes() {
    return contents == null ? 0 : contents.getRetainedBytes();
  }
}
