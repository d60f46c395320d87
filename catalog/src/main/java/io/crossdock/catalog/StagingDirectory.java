package io.crossdock.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.crossdock.storage.BlobStore;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The directory to which other engines write a role's files before they commit them. There is one
 * per role and day, so that abandoned files can be deleted by age.
 */
public record StagingDirectory(String warehouseLocation, String roleName) {
  private static final int RETAINED_DAY_COUNT = 2;

  /** Returns the directory for writes that start now. */
  public String getCurrentLocation() {
    return getLocation(LocalDate.now(ZoneOffset.UTC));
  }

  String getLocation(LocalDate day) {
    return "%s/%s/%s"
        .formatted(getRoot(warehouseLocation), day, Hashing.sha256().hashString(roleName, UTF_8));
  }

  private static String getRoot(String warehouseLocation) {
    return warehouseLocation.replaceFirst("/*$", "/staging");
  }

  private static Optional<LocalDate> findDay(String warehouseLocation, String location) {
    Matcher day =
        Pattern.compile("/staging/(\\d{4}-\\d\\d-\\d\\d)/\\p{XDigit}{64}/").matcher(location);
    try {
      return day.find() && FileLocations.isInside(location, getRoot(warehouseLocation))
          ? Optional.of(LocalDate.parse(day.group(1)))
          : Optional.empty();
    } catch (DateTimeException _) {
      return Optional.empty();
    }
  }

  boolean containsFile(String location) {
    return findDay(warehouseLocation, location)
        .filter(day ->
            FileLocations.isInside(FileLocations.canonicalizeLocation(location), getLocation(day)))
        .isPresent();
  }

  /** Throws 42501 for any other file, which the role may have no right to read. */
  void checkContainsFile(String location) {
    if (!containsFile(location)) {
      throw new QueryException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "file %s is outside the table's write.data.path; a superuser can add it with CALL system.add_files"
              .formatted(location));
    }
  }

  /** Returns the directories of all roles that are too old on the day {@code today}. */
  public static List<String> listExpiredDirectories(
      BlobStore blobStore, String warehouseLocation, LocalDate today) throws IOException {
    return blobStore.list(getRoot(warehouseLocation)).stream()
        .flatMap(file -> findDay(warehouseLocation, file.location()).stream())
        .filter(day -> !day.plusDays(RETAINED_DAY_COUNT).isAfter(today))
        .distinct()
        .map(day -> getRoot(warehouseLocation) + "/" + day)
        .toList();
  }
}
