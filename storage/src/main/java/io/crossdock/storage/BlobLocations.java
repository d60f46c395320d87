package io.crossdock.storage;

import java.util.Collection;
import java.util.NavigableMap;
import java.util.stream.Stream;

/** Operations on the locations of a {@link BlobStore}. */
public final class BlobLocations {
  /** The file, relative to a warehouse, that distinguishes it from an empty mount point. */
  public static final String WAREHOUSE_MARKER_PATH = "_owner/warehouse";

  private BlobLocations() {}

  /** Returns a view of the values whose locations start with {@code prefix}. */
  public static <T> Collection<T> selectValuesBelow(
      NavigableMap<String, T> valuesByLocation, String prefix) {
    return valuesByLocation.subMap(prefix, prefix + Character.MAX_VALUE).values();
  }

  /** Returns {@code location}, and then each directory above it, without a trailing slash. */
  public static Stream<String> streamPrefixes(String location) {
    return Stream.iterate(
        location,
        prefix -> !prefix.isEmpty(),
        prefix -> prefix.substring(0, Math.max(0, prefix.lastIndexOf('/'))));
  }
}
