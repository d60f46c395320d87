package io.crossdock.catalog;

import io.crossdock.storage.BlobStores;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/** Compares locations, of which a local file can have several. */
public final class FileLocations {
  private FileLocations() {}

  /** Returns whether the file at {@code location}, or its directory entry, is below a directory. */
  public static boolean isInside(String location, String directory) {
    if (BlobStores.isRemote(location) || BlobStores.isRemote(directory)) {
      return Path.of(BlobStores.normalizeScheme(location))
          .normalize()
          .startsWith(Path.of(BlobStores.normalizeScheme(directory)).normalize());
    }
    Path path = toPath(location);
    Path parent = path.getParent();
    Path realDirectory = resolveLinks(toPath(directory));
    return resolveLinks(path).startsWith(realDirectory)
        || (parent != null && resolveLinks(parent).startsWith(realDirectory));
  }

  /** Returns the same text for all paths and symbolic links that lead to one file. */
  static String canonicalizeLocation(String location) {
    // In an S3 key, "." and ".." have no special meaning.
    return BlobStores.isRemote(location)
        ? BlobStores.normalizeScheme(location)
        : resolveLinks(toPath(location)).toString();
  }

  private static Path toPath(String location) {
    return Path.of(location.replaceFirst("^file:", "")).toAbsolutePath();
  }

  /** The last names of {@code path} need not exist. */
  private static Path resolveLinks(Path path) {
    try {
      if (Files.exists(path)) {
        return path.toRealPath();
      }
      Path resolved =
          resolveLinks(Objects.requireNonNull(path.getParent()))
              .resolve(path.getFileName())
              .normalize();
      return Files.exists(resolved) ? resolved.toRealPath() : resolved;
    } catch (IOException failure) {
      throw new QueryException(
          SqlState.IO_ERROR,
          "could not resolve the path '%s': %s".formatted(path, failure),
          failure);
    }
  }
}
