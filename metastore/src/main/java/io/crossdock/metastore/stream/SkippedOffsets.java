package io.crossdock.metastore.stream;

import io.crossdock.plan.stream.SourceOffsets;
import java.util.List;
import java.util.stream.Stream;

/** The stored effects of {@code RESUME JOB ... SKIP MISSING OFFSETS} on one output, in order. */
public record SkippedOffsets(List<Skip> skips) {
  static final SkippedOffsets NONE = new SkippedOffsets(List.of());

  /** The output had read up to {@code before}, and continued at {@code after}. */
  public record Skip(SourceOffsets before, SourceOffsets after) {}

  /** See {@link SourceOffsets#assignTopicId}. */
  public SkippedOffsets assignTopicId(String topicId) {
    return new SkippedOffsets(
        skips.stream()
            .map(skip ->
                new Skip(skip.before().assignTopicId(topicId), skip.after().assignTopicId(topicId)))
            .toList());
  }

  public SkippedOffsets withSkip(SourceOffsets before, SourceOffsets after) {
    return before.hasSameTopic(after) && !after.isPast(before)
        ? this
        : new SkippedOffsets(
            Stream.concat(skips.stream(), Stream.of(new Skip(before, after))).toList());
  }
}
