package io.crossdock.bench.runtime;

/** A failure that ends a benchmark, with a message for the user. */
public final class BenchmarkException extends RuntimeException {
  public BenchmarkException(String message) {
    super(message);
  }

  public BenchmarkException(String message, Throwable cause) {
    super(message, cause);
  }
}
