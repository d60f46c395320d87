package io.crossdock.parquet.format;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.memory.HeapLimitException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;

/** Bytes that violate the Parquet format. {@link #describeFailure} adds the file's name. */
public final class ParquetFormatException extends RuntimeException {
  public ParquetFormatException(String message) {
    super(message);
  }

  public ParquetFormatException(String message, Throwable cause) {
    super(message + ": " + cause.getMessage(), cause);
  }

  /** Returns the client's error for a failure to read or decode the file at {@code path}. */
  public static QueryException describeFailure(String path, Exception failure) {
    return switch (failure) {
      case QueryException error ->
          new QueryException(
              error.getSqlState(), "%s (in file %s)".formatted(error.getMessage(), path), error);
      case HeapLimitException _ -> describeFailure(path, QueryException.from(failure));
      case NoSuchFileException _ ->
          new QueryException(
              SqlState.UNDEFINED_FILE, "file %s does not exist".formatted(path), failure);
      case EOFException _ ->
          new QueryException(
              SqlState.DATA_CORRUPTED, "Parquet file %s is truncated".formatted(path), failure);
      case IOException _ ->
          new QueryException(
              SqlState.IO_ERROR, "could not read file %s: %s".formatted(path, failure), failure);
      // Decoders rely on array bounds checks for the offsets and indexes that a file supplies.
      default ->
          new QueryException(
              SqlState.DATA_CORRUPTED,
              "invalid Parquet file %s: %s".formatted(path, failure.getMessage()),
              failure);
    };
  }
}
