package io.crossdock.vector.memory;

import io.crossdock.vector.WorkloadClass;

/** The kinds of memory consumer, in the order in which they give up memory under pressure. */
public enum MemoryClass {
  /** Evicted synchronously, and grows only into free memory. */
  CACHE,
  BATCH,
  INTERACTIVE,
  STREAM;

  public static MemoryClass of(WorkloadClass workloadClass) {
    return switch (workloadClass) {
      case STREAM -> STREAM;
      case INTERACTIVE -> INTERACTIVE;
      case BATCH -> BATCH;
    };
  }
}
