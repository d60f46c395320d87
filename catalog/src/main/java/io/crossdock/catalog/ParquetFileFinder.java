package io.crossdock.catalog;

import static java.util.Objects.requireNonNullElse;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.crossdock.parquet.format.ParquetField;
import io.crossdock.parquet.format.ParquetFooter;
import io.crossdock.storage.BlobInfo;
import io.crossdock.storage.BlobStore;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/** Expands paths, directories and globs, and caches Parquet footers by content version. */
final class ParquetFileFinder {
  private static final CharMatcher WILDCARDS = CharMatcher.anyOf("*?[{");

  /**
   * Writers such as Spark keep uncommitted copies of rows in directories like {@code _temporary}.
   */
  private static final Pattern HIDDEN_NAME = Pattern.compile("(?<![^/])[._](?:[^/=]*(?=/)|[^/]*$)");

  /** The part of a hidden name in a glob that precedes its first wildcard. */
  private static final Pattern HIDDEN_PREFIX =
      Pattern.compile("(?:^|/)(?:\\{(?:[^}]*,)?)?([._][^/*?\\[{},]*)");

  /** The S3 console and Hadoop represent a directory by an empty object. */
  private static final Pattern DIRECTORY_MARKER = Pattern.compile("(?:/|_\\$folder\\$)$");

  /** The limit counts encoded bytes; a parsed footer is about ten times as large. */
  private static final long MAX_CACHED_FOOTER_BYTES = Runtime.getRuntime().maxMemory() / 100;

  private final BlobStore blobStore;
  private final Cache<BlobInfo, ParquetFooter> footers =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_FOOTER_BYTES)
          .<BlobInfo, ParquetFooter>weigher((_, footer) -> footer.encodedSizeBytes())
          .build();

  ParquetFileFinder(BlobStore blobStore) {
    this.blobStore = blobStore;
  }

  ParquetFileSet openFiles(String pattern) {
    Interner<List<ParquetField>> schemas = Interners.newStrongInterner();
    List<ParquetFileSet.File> files =
        ConcurrentCalls.mapAll(
            findFiles(pattern, InputFormat.PARQUET::acceptsFile),
            file -> {
              ParquetFooter footer = loadFooter(file);
              return new ParquetFileSet.File(
                  file, schemas.intern(footer.fields()), footer.rowCount(), pattern);
            });
    return new ParquetFileSet(files, this::loadFooter);
  }

  /**
   * Returns at least one file. {@code directoryFilter} selects among the files of each directory
   * that {@code pattern} names or matches.
   */
  List<BlobInfo> findFiles(String pattern, Predicate<BlobInfo> directoryFilter) {
    List<BlobInfo> files;
    try {
      files = listFiles(pattern, directoryFilter);
      for (BlobInfo file : files) {
        if (file.location().contains("\uFFFD") && blobStore.findInfo(file.location()).isEmpty()) {
          throw new IOException("the name %s is not valid UTF-8".formatted(file.location()));
        }
      }
    } catch (IOException failure) {
      throw new QueryException(
          SqlState.IO_ERROR,
          "could not list the files of '%s': %s".formatted(pattern, failure),
          failure);
    } catch (PatternSyntaxException failure) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid file pattern '%s': %s".formatted(pattern, failure.getDescription()),
          failure);
    }
    if (files.isEmpty()) {
      throw new QueryException(SqlState.UNDEFINED_FILE, "no file matches '%s'".formatted(pattern));
    }
    return files;
  }

  private ParquetFooter loadFooter(BlobInfo file) {
    ParquetFooter footer = footers.getIfPresent(file);
    if (footer == null) {
      footer = ParquetFooter.readFooter(blobStore, file);
      footers.put(file, footer);
    }
    return footer;
  }

  private List<BlobInfo> listFiles(String pattern, Predicate<BlobInfo> directoryFilter)
      throws IOException {
    // A file's own name can contain wildcard characters.
    Optional<BlobInfo> exactMatch =
        pattern.contains("*") ? Optional.empty() : blobStore.findInfo(pattern);
    if (exactMatch.isPresent() && !isDirectoryMarker(exactMatch.get())) {
      return List.of(exactMatch.get());
    }
    String directory = getDirectory(pattern);
    if (directory.length() <= 1) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the file pattern '%s' must start with a directory".formatted(pattern));
    }
    String glob = WILDCARDS.matchesAnyOf(pattern) ? pattern.substring(directory.length()) : "";
    // As in a shell, "**/" also matches no directory, "[^" negates, and a wildcard starts no hidden
    // name.
    PathMatcher matcher =
        FileSystems.getDefault()
            .getPathMatcher(
                "glob:"
                    + glob.replaceAll("(?<![^/])\\*\\*/", "{**/,}")
                        .replaceAll("(?<!\\\\)\\[\\^", "[!"));
    List<String> hiddenPrefixes =
        HIDDEN_PREFIX.matcher(glob).results().map(prefix -> prefix.group(1)).toList();
    Function<BlobInfo, String> getName = file -> file.location().substring(directory.length());
    String literalPrefix = glob.split("[*?\\[{\\\\]", 2)[0];
    List<BlobInfo> visibleFiles =
        removeDirectoryMarkers(blobStore.listByPrefix(directory, literalPrefix)).stream()
            .filter(file -> !isHidden(getName.apply(file), hiddenPrefixes))
            .toList();
    if (glob.isEmpty()) {
      return visibleFiles.stream().filter(directoryFilter).toList();
    }
    Predicate<BlobInfo> isMatch = file -> matcher.matches(Path.of(getName.apply(file)));
    List<BlobInfo> files =
        visibleFiles.stream()
            .filter(
                isMatch.or(
                    directoryFilter.and(file -> hasMatchingParent(getName.apply(file), matcher))))
            .toList();
    if (glob.endsWith("*")
        && files.stream().anyMatch(isMatch)
        && !files.stream().allMatch(isMatch)) {
      // Such a directory can hold further rows, or copies of the files beside it.
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the file pattern '%s' matches both files and directories; end it with a file suffix, or with ** to include the directories"
              .formatted(pattern));
    }
    return files;
  }

  private static List<BlobInfo> removeDirectoryMarkers(List<BlobInfo> objects) {
    NavigableSet<String> locations =
        new TreeSet<>(objects.stream().map(BlobInfo::location).toList());
    return objects.stream()
        .filter(object -> !DIRECTORY_MARKER.matcher(object.location()).find())
        .filter(object -> {
          String prefix = object.location() + "/";
          return object.sizeBytes() > 0
              || !requireNonNullElse(locations.ceiling(prefix), "").startsWith(prefix);
        })
        .toList();
  }

  private static boolean isHidden(String relativePath, List<String> visiblePrefixes) {
    return HIDDEN_NAME
        .matcher(relativePath)
        .results()
        .anyMatch(hidden -> visiblePrefixes.stream().noneMatch(hidden.group()::startsWith));
  }

  private static boolean hasMatchingParent(String relativePath, PathMatcher matcher) {
    Path parent = Path.of(relativePath).getParent();
    while (parent != null && !matcher.matches(parent)) {
      parent = parent.getParent();
    }
    return parent != null;
  }

  /** Some programs omit the slash from the name of a directory's empty object. */
  private boolean isDirectoryMarker(BlobInfo object) throws IOException {
    return DIRECTORY_MARKER.matcher(object.location()).find()
        || (object.sizeBytes() == 0 && !blobStore.list(object.location()).isEmpty());
  }

  /** Returns the part of {@code pattern} that has no wildcards, with a slash at the end. */
  static String getDirectory(String pattern) {
    int wildcardIndex = WILDCARDS.indexIn(pattern);
    return wildcardIndex < 0
        ? CharMatcher.is('/').trimTrailingFrom(pattern) + "/"
        : pattern.substring(0, pattern.lastIndexOf('/', wildcardIndex) + 1);
  }
}
