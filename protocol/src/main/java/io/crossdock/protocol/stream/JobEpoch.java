package io.crossdock.protocol.stream;

/** One run of a stream job on a fixed set of workers. Every restart has a higher epoch. */
public record JobEpoch(String jobId, long epoch) {
  @Override
  public String toString() {
    return jobId + "@" + epoch;
  }
}
