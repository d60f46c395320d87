package io.crossdock.metastore.stream;

import io.crossdock.plan.stream.SourceOffsets;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The stored effects of {@code RESUME JOB ... SKIP MISSING OFFSETS} on one output, in order. */
public record SkippedOffsets(List<Skip> skips) {
  static final SkippedOffsets NONE = new SkippedOffsets(List.of());

  /** The output had read up to {@code before}, and continued at {@code after}. */
  public record Skip(SourceOffsets before, SourceOffsets after) {}

  public SkippedOffsets withSkip(SourceOffsets before, SourceOffsets after) {
    return Objects.equals(before.topicId(), after.topicId()) && !after.isPast(before)
        ? this
        : new SkippedOffsets(
            Stream.concat(skips.stream(), Stream.of(new Skip(before, after))).toList());
  }
}
