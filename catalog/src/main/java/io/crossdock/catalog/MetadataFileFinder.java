package io.crossdock.catalog;

import io.crossdock.storage.BlobInfo;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.TableMetadata;

/** Finds the current metadata file of another program's table without that program's catalog. */
final class MetadataFileFinder {
  private static final String SUFFIX = ".metadata.json";
  private static final Pattern VERSIONED_NAME =
      Pattern.compile("/v?(\\d{1,18})(?:-[^/]*)?(?:\\.gz)?\\.metadata\\.json$");

  private MetadataFileFinder() {}

  /**
   * Returns {@code location} if it is a metadata file, and otherwise the directory's current one.
   */
  static String findCurrentFile(
      String location, ParquetFileFinder finder, Function<String, TableMetadata> parser) {
    if (location.endsWith(SUFFIX)) {
      List<BlobInfo> matches = finder.findFiles(location, _ -> true);
      if (matches.size() > 1) {
        throw createAmbiguity(
            matches.getFirst().location(),
            matches.getLast().location(),
            "both match '%s'".formatted(location));
      }
      return matches.getFirst().location();
    }
    String directory = location.replaceFirst("/*$", "/metadata/");
    List<String> files =
        finder
            .findFiles(
                directory,
                file ->
                    file.location().endsWith(SUFFIX)
                        && file.location().indexOf('/', directory.length()) < 0)
            .stream()
            .map(BlobInfo::location)
            .sorted(Comparator.comparingLong(MetadataFileFinder::parseVersion).reversed())
            .toList();
    if (files.size() > 1 && parseVersion(files.get(0)) == parseVersion(files.get(1))) {
      throw createAmbiguity(files.get(0), files.get(1), "have the same version");
    }
    checkSameTable(files, parser);
    return files.getFirst();
  }

  /**
   * A table that was dropped without a purge leaves its files. A file in the metadata log of
   * another belongs to the same table, so it need not be read.
   */
  private static void checkSameTable(List<String> files, Function<String, TableMetadata> parser) {
    Set<String> loggedNames = new HashSet<>();
    String tableUuid = null;
    for (String file : files) {
      if (!loggedNames.contains(getFileName(file))) {
        TableMetadata metadata = parser.apply(file);
        if (tableUuid == null) {
          tableUuid = metadata.uuid();
        } else if (metadata.uuid() != null && !metadata.uuid().equals(tableUuid)) {
          throw createAmbiguity(files.getFirst(), file, "belong to two tables");
        }
        metadata.previousFiles().forEach(entry -> loggedNames.add(getFileName(entry.file())));
      }
    }
  }

  private static String getFileName(String location) {
    return location.substring(location.lastIndexOf('/') + 1);
  }

  private static long parseVersion(String location) {
    Matcher name = VERSIONED_NAME.matcher(location);
    return name.find() ? Long.parseLong(name.group(1)) : -1;
  }

  private static QueryException createAmbiguity(String first, String second, String problem) {
    return new QueryException(
        SqlState.INVALID_PARAMETER_VALUE,
        "the metadata files %s and %s %s; pass the current one".formatted(first, second, problem));
  }
}
