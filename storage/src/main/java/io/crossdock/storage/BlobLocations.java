package io.crossdock.storage;

import java.util.Collection;
import java.util.NavigableMap;
import java.util.stream.Stream;

/** Operations on the locations of a {@link BlobStore}. */
public final class BlobLocations {
  /** The file, relative to a warehouse, that distinguishes it from an empty mount point. */
  public static final String WAREHOUSE_MARKER_PATH = "_owner/warehouse";

  private BlobLocations() {}

  /** Returns the values at {@code location}, and those in the directory of that name. */
  public static <T> Stream<T> streamCoveredValues(
      NavigableMap<String, ? extends Collection<T>> valuesByLocation, String location) {
    return Stream.concat(
        Stream.ofNullable(valuesByLocation.get(location)).flatMap(Collection::stream),
        streamPrefixedValues(valuesByLocation, location + "/"));
  }

  /** Returns the values whose locations start with {@code prefix}. */
  public static <T> Stream<T> streamPrefixedValues(
      NavigableMap<String, ? extends Collection<T>> valuesByLocation, String prefix) {
    return valuesByLocation.subMap(prefix, prefix + Character.MAX_VALUE).values().stream()
        .flatMap(Collection::stream);
  }

  /** Returns {@code location}, and then each directory above it, without a trailing slash. */
  public static Stream<String> streamPrefixes(String location) {
    return Stream.iterate(
        location,
        prefix -> !prefix.isEmpty(),
        prefix -> prefix.substring(0, Math.max(0, prefix.lastIndexOf('/'))));
  }
}
