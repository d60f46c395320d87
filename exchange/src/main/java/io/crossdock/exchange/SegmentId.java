package io.crossdock.exchange;

import com.google.common.base.CharMatcher;

/**
 * Names a segment in the whole cluster. An id is never reused for other contents, so {@code name}
 * includes the epoch and the attempt or checkpoint id. Both parts become a file name.
 */
public record SegmentId(String jobId, String name) {
  private static final int MAX_PART_LENGTH = 120;
  private static final CharMatcher PART_CHARACTERS =
      CharMatcher.inRange('a', 'z')
          .or(CharMatcher.inRange('A', 'Z'))
          .or(CharMatcher.anyOf("0123456789_.:-"))
          .precomputed();

  public SegmentId {
    if (!isValidPart(jobId) || !isValidPart(name)) {
      throw new IllegalArgumentException(
          "jobId '%s' and name '%s' must each match [A-Za-z0-9_.:-]{1,%d}"
              .formatted(jobId, name, MAX_PART_LENGTH));
    }
  }

  private static boolean isValidPart(String part) {
    return !part.isEmpty()
        && part.length() <= MAX_PART_LENGTH
        && PART_CHARACTERS.matchesAllOf(part);
  }

  @Override
  public String toString() {
    return jobId + "/" + name;
  }
}
