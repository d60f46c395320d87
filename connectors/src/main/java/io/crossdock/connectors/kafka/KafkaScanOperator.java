package io.crossdock.connectors.kafka;

import static java.util.Objects.requireNonNullElse;

import io.crossdock.execution.operator.FilterProjectOperator;
import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.SecretCipher;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.Split;
import io.crossdock.plan.stream.KafkaSettings;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The scan of {@code SELECT} on a source: the events of fixed offset ranges that pass the scan's
 * filter. An invalid event fails it, unless the source skips those. A compacted range of a source
 * with a primary key extends to its partition's current end, unless it has an expected row count.
 */
public final class KafkaScanOperator implements SourceOperator {
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(60);

  private final SourceDefinition source;
  private final boolean redactsErrors;
  private final RecordDecoder decoder;
  private final Operator filter;
  private final List<Split.Kafka> pendingSplits;
  // The range that is still to be read of each partition of the current reader.
  private final Map<Integer, Split.Kafka> openRanges = new HashMap<>();
  private final Map<Integer, Long> startMillisByPartition = new HashMap<>();
  // The part of each partition's expected row count that has not been decoded.
  private final Map<Integer, Long> unreadRowCounts = new HashMap<>();
  private @Nullable TopicReader reader;
  // When a poll first found nothing. Time in which the scan was not polled is no stall.
  private @Nullable Long stallStartNanos;

  public KafkaScanOperator(
      PlanNode.TableScan scan, List<Split> splits, SecretCipher cipher, OperatorContext context) {
    ScanSource.Kafka topic = (ScanSource.Kafka) scan.source();
    source = cipher.decryptOptions(topic.definition());
    redactsErrors = topic.redactsErrors();
    decoder =
        new RecordDecoder(
            source, scan.columns().stream().map(column -> column.source().name()).toList());
    filter =
        new FilterProjectOperator(
            scan.columns().stream().map(PlanNode.ScanColumn::column).toList(),
            scan.filter(),
            scan.outputs(),
            context.getEvaluationContext());
    pendingSplits =
        new ArrayList<>(
            splits.stream()
                .map(Split.Kafka.class::cast)
                .filter(split -> split.startOffset() < split.endOffset())
                .toList());
    for (Split.Kafka split : pendingSplits) {
      if (split.expectedRowCount() != null) {
        unreadRowCounts.put(split.partitionId(), split.expectedRowCount());
      }
    }
  }

  @Override
  public @Nullable RowBatch pollOutput() {
    if (reader == null && !pendingSplits.isEmpty()) {
      reader = openReader();
    }
    RecordChunk chunk = reader == null ? null : reader.pollChunk();
    Split.Kafka range = chunk == null ? null : openRanges.get(chunk.getPartitionId());
    if (chunk == null
        || range == null
        || chunk.getNextPosition().nextOffset() <= range.startOffset()) {
      checkProgress();
      return null;
    }
    stallStartNanos = null;
    checkLeaderEpoch(chunk, range);
    long startMillis =
        startMillisByPartition.computeIfAbsent(
            range.partitionId(), _ -> System.currentTimeMillis());
    CompactedRange compacted = chunk.getCompactedRange();
    if (compacted != null) {
      compacted.checkTombstones(KafkaSettings.getTopic(source), range.partitionId(), startMillis);
    }
    RecordDecoder.DecodedChunk decoded = decoder.decodeChunk(chunk);
    RowBatch batch = decoded.rows();
    unreadRowCounts.computeIfPresent(range.partitionId(), (_, count) -> count - batch.rowCount());
    // The end of a range is reached by position, because its last offsets may hold no record.
    long nextOffset = chunk.getNextPosition().nextOffset();
    if (nextOffset >= chunk.getStopOffset()) {
      checkRowCount(range.partitionId());
      openRanges.remove(range.partitionId());
    } else if (nextOffset >= range.endOffset()) {
      // The records after the planned range can have any later leader epoch.
      openRanges.put(
          range.partitionId(),
          new Split.Kafka(
              range.topicId(), range.partitionId(), nextOffset, chunk.getStopOffset(), null));
    } else {
      openRanges.put(range.partitionId(), range.withRange(nextOffset, range.endOffset()));
    }
    decoder
        .findFatalError(chunk, range.startOffset())
        .or(() -> decoder.findInvalidEvent(chunk, decoded.errors(), range.startOffset()))
        .ifPresent(error -> {
          throw redactsErrors ? error.redactMessage() : error;
        });
    if (openRanges.isEmpty()) {
      close();
    }
    if (batch.rowCount() == 0) {
      return null;
    }
    filter.addInput(batch);
    return filter.pollOutput();
  }

  @Override
  public boolean isFinished() {
    return reader == null && pendingSplits.isEmpty();
  }

  @Override
  public @Nullable CompletableFuture<?> getBlockingFuture() {
    CompletableFuture<?> future = reader == null ? null : reader.getBlockingFuture();
    // The timeout lets checkProgress run while no broker answers.
    return future == null ? null : future.copy().completeOnTimeout(null, 1, TimeUnit.SECONDS);
  }

  @Override
  public void close() {
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }

  /** Takes the first contiguous range of each partition from the pending splits. */
  private TopicReader openReader() {
    for (Iterator<Split.Kafka> splits = pendingSplits.iterator(); splits.hasNext(); ) {
      Split.Kafka split = splits.next();
      Split.Kafka open = openRanges.get(split.partitionId());
      if (open == null || open.endOffset() == split.startOffset()) {
        openRanges.put(
            split.partitionId(),
            open == null ? split : split.withRange(open.startOffset(), split.endOffset()));
        splits.remove();
      }
    }
    Map<Integer, LogPosition> starts = new HashMap<>();
    Map<Integer, Long> stops = new HashMap<>();
    openRanges.forEach((partitionId, range) -> {
      // Without the epoch, a stale leader would report the start offset as out of range.
      int leaderEpoch = range.startOffset() == 0 ? -1 : requireNonNullElse(range.leaderEpoch(), -1);
      starts.put(partitionId, new LogPosition(range.startOffset(), leaderEpoch));
      stops.put(partitionId, range.endOffset());
    });
    // A query without a primary key returns the records that the topic has left.
    boolean detectsGaps = !source.primaryKey().isEmpty() && unreadRowCounts.isEmpty();
    Split.Kafka firstRange = openRanges.values().iterator().next();
    return new TopicReader(
        source,
        firstRange.topicId(),
        firstRange.schemaFingerprints(),
        new TopicReader.Assignment(starts::containsKey, starts, stops, false, detectsGaps));
  }

  /** Compaction only removes records, so a range with the expected row count has the same rows. */
  private void checkRowCount(int partitionId) {
    if (unreadRowCounts.getOrDefault(partitionId, 0L) != 0) {
      throw new QueryException(
          SqlState.SERIALIZATION_FAILURE,
          "Kafka compacted partition %d of topic \"%s\" between two scans of the statement; run it again"
              .formatted(partitionId, KafkaSettings.getTopic(source)));
    }
  }

  /** The consumer detects only a truncation of records that it has read itself. */
  private void checkLeaderEpoch(RecordChunk chunk, Split.Kafka range) {
    if (range.leaderEpoch() != null
        && chunk.getNextPosition().leaderEpoch() > range.leaderEpoch()) {
      throw new MissingOffsetsException(
          KafkaSettings.getTopic(source),
          Map.of(
              range.partitionId(),
              "the log was truncated below offset %d during the query"
                  .formatted(range.endOffset())),
          null);
    }
  }

  private void checkProgress() {
    if (stallStartNanos == null) {
      stallStartNanos = System.nanoTime();
    }
    if (reader != null && System.nanoTime() - stallStartNanos > PROGRESS_TIMEOUT.toNanos()) {
      throw new QueryException(
          SqlState.IO_ERROR,
          "source \"%s\" delivered no record of %s for %d s"
              .formatted(source.name(), openRanges.values(), PROGRESS_TIMEOUT.toSeconds()));
    }
  }
}
