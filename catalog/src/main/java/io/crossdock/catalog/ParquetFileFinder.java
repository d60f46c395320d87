package io.crossdock.catalog;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.CharMatcher;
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
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/**
 * Expands the argument of {@code read_parquet}, and caches footers by path, size and modification
 * time.
 */
final class ParquetFileFinder {
  private static final CharMatcher WILDCARDS = CharMatcher.anyOf("*?[{");

  /**
   * Writers such as Spark keep uncommitted copies of rows in directories like {@code _temporary}.
   */
  private static final Pattern HIDDEN_DIRECTORY = Pattern.compile("(^|/)[._][^/=]*/");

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
    return new ParquetFileSet(
        ConcurrentCalls.mapAll(
            findFiles(pattern, "**.parquet"),
            file -> new ParquetFileSet.File(file, loadFooter(file))));
  }

  /**
   * Returns at least one file. If {@code pattern} is a directory, {@code directoryGlob} applies to
   * the names in lower case.
   */
  List<BlobInfo> findFiles(String pattern, String directoryGlob) {
    List<BlobInfo> files;
    try {
      files = listFiles(pattern, directoryGlob);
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
      footer = ParquetFooter.readFooter(blobStore, file.location(), file.sizeBytes());
      footers.put(file, footer);
    }
    return footer;
  }

  private List<BlobInfo> listFiles(String pattern, String directoryGlob) throws IOException {
    // A file's own name can contain wildcard characters.
    Optional<BlobInfo> exactMatch =
        pattern.contains("*") ? Optional.empty() : blobStore.findInfo(pattern);
    if (exactMatch.isPresent()) {
      return List.of(exactMatch.get());
    }
    int wildcardIndex = WILDCARDS.indexIn(pattern);
    String directory =
        wildcardIndex < 0
            ? CharMatcher.is('/').trimTrailingFrom(pattern) + "/"
            : pattern.substring(0, pattern.lastIndexOf('/', wildcardIndex) + 1);
    if (directory.length() <= 1) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the file pattern '%s' must start with a directory".formatted(pattern));
    }
    // As in a shell, "**/" also matches no directory.
    String glob =
        wildcardIndex < 0
            ? directoryGlob
            : pattern.substring(directory.length()).replace("**/", "{**/,}");
    PathMatcher matcher = FileSystems.getDefault().getPathMatcher("glob:" + glob);
    return blobStore.list(directory.substring(0, directory.length() - 1)).stream()
        .filter(file -> {
          String name = file.location().substring(directory.length());
          return wildcardIndex < 0
              ? matcher.matches(Path.of(name.toLowerCase(Locale.ROOT)))
                  && !HIDDEN_DIRECTORY.matcher(name).find()
              : matcher.matches(Path.of(name));
        })
        .toList();
  }
}
