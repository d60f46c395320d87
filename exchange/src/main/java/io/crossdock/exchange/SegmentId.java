package io.crossdock.exchange;

import java.util.regex.Pattern;

/**
 * Names a segment in the whole cluster. An id is never reused for other contents, so {@code name}
 * includes the epoch and the attempt or checkpoint id. Both parts become a file name.
 */
public record SegmentId(String jobId, String name) {
  private static final Pattern PART = Pattern.compile("[A-Za-z0-9_.:-]{1,120}");

  public SegmentId {
    if (!PART.matcher(jobId).matches() || !PART.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "jobId '%s' and name '%s' must each match %s".formatted(jobId, name, PART));
    }
  }

  @Override
  public String toString() {
    return jobId + "/" + name;
  }
}
