package io.crossdock.rpc;

import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** Utilities for the failures of futures. */
public final class Failures {
  private Failures() {}

  /** Returns the failure inside any {@link CompletionException} or {@link ExecutionException}. */
  public static Throwable unwrap(Throwable failure) {
    Throwable current = failure;
    while ((current instanceof CompletionException || current instanceof ExecutionException)
        && current.getCause() != null) {
      current = current.getCause();
    }
    return current;
  }
}
