package io.crossdock.protocol.stream;

/** One deployment of a stream job. Every restart has a higher epoch. */
public record JobEpoch(String jobId, long epoch) {
  @Override
  public String toString() {
    return jobId + "@" + epoch;
  }
}
