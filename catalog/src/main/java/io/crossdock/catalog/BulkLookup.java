package io.crossdock.catalog;

import static java.util.Objects.requireNonNull;

import io.crossdock.storage.BlobInfo;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobStores;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Replaces the lookups of many S3 objects by listings, which return 1,000 objects per request. */
final class BulkLookup {
  /** Fewer lookups take only a few round trips. */
  private static final int MIN_LOCATION_COUNT = 200;

  /** A page of a listing costs about as much as this many lookups. */
  private static final int MIN_LOCATIONS_PER_LISTING = 16;

  /** Bounds the listing of a directory that holds mostly other objects. */
  private static final int MAX_LISTED_OBJECTS_PER_LOCATION = 10;

  private BulkLookup() {}

  /**
   * Returns objects by location. The caller must look up those of {@code locations} that it lacks.
   */
  static Map<String, BlobInfo> listCoveringDirectories(
      BlobStore blobStore, List<String> locations) {
    Map<String, BlobInfo> blobs = new HashMap<>();
    if (locations.size() >= MIN_LOCATION_COUNT) {
      ConcurrentCalls.mapLazily(
              countLocationsByDirectory(locations).entrySet(),
              entry -> listDirectory(blobStore, entry.getKey(), entry.getValue()))
          .forEach(listing -> listing.forEach(blob -> blobs.put(blob.location(), blob)));
    }
    return blobs;
  }

  /** A directory with too few locations passes them to its parent, but not to the bucket's root. */
  private static Map<String, Integer> countLocationsByDirectory(List<String> locations) {
    TreeMap<String, Integer> candidates = new TreeMap<>();
    locations.stream()
        .filter(BlobStores::isRemote)
        .forEach(location -> candidates.merge(getParent(location), 1, Integer::sum));
    Map<String, Integer> selected = new HashMap<>();
    while (!candidates.isEmpty()) {
      // A directory sorts after its parent.
      Map.Entry<String, Integer> entry = requireNonNull(candidates.pollLastEntry());
      String parent = getParent(entry.getKey());
      if (entry.getValue() >= MIN_LOCATIONS_PER_LISTING) {
        selected.put(entry.getKey(), entry.getValue());
      } else if (parent.matches("\\w+://[^/]+/.+")) {
        candidates.merge(parent, entry.getValue(), Integer::sum);
      }
    }
    return selected;
  }

  /** The result ends with a slash. */
  private static String getParent(String location) {
    return location.substring(0, location.lastIndexOf('/', location.length() - 2) + 1);
  }

  private static List<BlobInfo> listDirectory(
      BlobStore blobStore, String directory, int locationCount) {
    try {
      return blobStore.listFirstObjects(directory, MAX_LISTED_OBJECTS_PER_LOCATION * locationCount);
    } catch (IOException failure) {
      // The credentials may permit reads only. Any other failure recurs in the lookups.
      return List.of();
    }
  }
}
