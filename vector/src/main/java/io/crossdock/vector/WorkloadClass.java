package io.crossdock.vector;

/** The class that decides a job's priority for CPU, memory and I/O, highest first. */
public enum WorkloadClass {
  STREAM,
  INTERACTIVE,
  BATCH
}
