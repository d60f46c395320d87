package io.crossdock.master.statement.stream;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.stream.SkippedOffsets;
import io.crossdock.metastore.stream.SourceInput;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.stream.SourceOffsets;
import io.crossdock.streaming.offset.TopicInspector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.List;

/** The offsets of one source that a view has read or will read, which a swap must not hide. */
final class ViewCoverage {
  /** Offsets of one topic that the view has read without a gap. */
  private record Segment(SourceOffsets start, SourceOffsets end) {
    Range<Long> getRange(int partitionId) {
      long startOffset = start.getNextOffset(partitionId);
      return Range.closedOpen(startOffset, Math.max(startOffset, end.getNextOffset(partitionId)));
    }

    boolean hasSameTopic(Segment other) {
      return end.hasSameTopic(other.end);
    }
  }

  private final MetadataTransaction transaction;
  private final StreamOutput view;
  private final String sourceId;

  /** The view continues the last one. */
  private final List<Segment> segments = new ArrayList<>();

  /** Blocks if the view has not started or is not running. */
  ViewCoverage(
      StagedStatement staged,
      MetadataTransaction transaction,
      StreamOutput view,
      SourceInput input) {
    this.transaction = transaction;
    this.view = view;
    sourceId = input.sourceId();
    SourceDefinition source = transaction.get(StreamCatalog.SOURCES, sourceId).orElseThrow();
    SourceOffsets start = StreamCatalog.getStartOffsets(transaction, input);
    SourceOffsets end = StreamCatalog.getCommittedOffsets(transaction, input);
    SkippedOffsets skipped = StreamCatalog.getSkippedOffsets(transaction, input);
    if (end.topicId() == null) {
      start = staged.readStartOffsets(source);
      end = start;
    } else if (!input.findOutput(transaction).isRunning()) {
      SourceOffsets readable = findReadableOffsets(staged, source, end);
      skipped = skipped.withSkip(end, readable);
      end = readable;
    }
    for (SkippedOffsets.Skip skip : skipped.skips()) {
      addSegment(start, skip.before());
      start = skip.after();
    }
    addSegment(start, end);
  }

  /** A view is often replaced because its topic or its Kafka cluster no longer exists. */
  private static SourceOffsets findReadableOffsets(
      StagedStatement staged, SourceDefinition source, SourceOffsets offsets) {
    try {
      return staged.skipMissingOffsets(source, offsets);
    } catch (QueryException e) {
      if (!TopicInspector.isTopicUnavailable(e)) {
        throw e;
      }
      return offsets;
    }
  }

  private void addSegment(SourceOffsets start, SourceOffsets end) {
    if (start.topicId() == null || start.hasSameTopic(end)) {
      segments.add(new Segment(start, end));
    } else {
      // The view changed its topic without a stored skip, at unknown offsets.
      segments.add(new Segment(start, start));
      segments.add(new Segment(SourceOffsets.UNRESOLVED, end));
    }
  }

  /**
   * Throws 55000 if one of two views has events that the other will never have. Two sources of one
   * topic can have different offsets, so they are not compared if both views read both.
   */
  static void checkEqualCoverage(List<ViewCoverage> coverages, List<ViewCoverage> otherCoverages) {
    for (ViewCoverage coverage : coverages) {
      for (ViewCoverage other : otherCoverages) {
        if (coverage.sourceId.equals(other.sourceId)
            || !(coverage.isSourceIn(otherCoverages) && other.isSourceIn(coverages))) {
          coverage.checkCoveredBy(other);
          other.checkCoveredBy(coverage);
        }
      }
    }
  }

  private boolean isSourceIn(List<ViewCoverage> coverages) {
    return coverages.stream().anyMatch(coverage -> coverage.sourceId.equals(sourceId));
  }

  private void checkCoveredBy(ViewCoverage other) {
    for (Segment segment : segments) {
      List<Segment> otherSegments = other.segments.stream().filter(segment::hasSameTopic).toList();
      if (otherSegments.isEmpty()) {
        if (sourceId.equals(other.sourceId)) {
          throw createError(other, "the events of the topic with id " + segment.end().topicId());
        }
        continue;
      }
      for (int partitionId : segment.end().positions().keySet()) {
        RangeSet<Long> missing = TreeRangeSet.create(List.of(segment.getRange(partitionId)));
        otherSegments.forEach(covering -> missing.remove(covering.getRange(partitionId)));
        Segment last = other.segments.getLast();
        if (last.hasSameTopic(segment)) {
          missing.remove(Range.atLeast(last.start().getNextOffset(partitionId)));
        }
        if (!missing.isEmpty()) {
          Range<Long> range = missing.asRanges().iterator().next();
          throw createError(
              other,
              "offsets %d to %d of partition %d"
                  .formatted(range.lowerEndpoint(), range.upperEndpoint() - 1, partitionId));
        }
      }
    }
  }

  private QueryException createError(ViewCoverage other, String missingEvents) {
    return new QueryException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "view %s lacks %s, which view %s covers; add FORCE to swap them anyway"
            .formatted(
                StreamCatalog.getOutputName(transaction, other.view),
                missingEvents,
                StreamCatalog.getOutputName(transaction, view)));
  }
}
