package io.crossdock.metastore.garbage;

import com.google.common.base.Splitter;
import io.crossdock.catalog.TableStore;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** The log index from which readers need the garbage of single tables. Immutable. */
final class TablePins {
  private final Map<String, Long> indexesByKey = new HashMap<>();
  private final long oldestIndex;

  /** Keeps the lowest index of each {@link #getKey}. */
  TablePins(Stream<Map<String, Long>> pins) {
    pins.forEach(
        indexes -> indexes.forEach((key, index) -> indexesByKey.merge(key, index, Math::min)));
    oldestIndex = indexesByKey.values().stream().min(Long::compare).orElse(Long.MAX_VALUE);
  }

  /** Returns the unique name of a table's directory, because a location has several spellings. */
  static String getKey(String metadataLocation) {
    return PinnedVersions.getName(TableStore.getRootDirectory(metadataLocation));
  }

  boolean precedesIndex(long garbageIndex) {
    return oldestIndex < garbageIndex;
  }

  /**
   * Returns whether a reader needs a file or directory that became garbage at {@code garbageIndex}.
   */
  boolean isPinned(String location, long garbageIndex) {
    return precedesIndex(garbageIndex)
        && Splitter.on('/')
            .splitToStream(location)
            .anyMatch(name -> indexesByKey.getOrDefault(name, Long.MAX_VALUE) < garbageIndex);
  }
}
