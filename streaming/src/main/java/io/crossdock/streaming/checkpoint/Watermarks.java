package io.crossdock.streaming.checkpoint;

import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.metastore.stream.ViewCursor;
import io.crossdock.metastore.stream.Watermark;
import io.crossdock.plan.stream.KeyedFunction;
import io.crossdock.plan.stream.SourceOffsets;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StreamStage;
import io.crossdock.protocol.stream.StreamReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The logged times of each output: its watermark, its highest event time, its sync time, and the
 * clock of an output with a time filter, which has discarded the rows that its threshold has
 * passed. Only the sync time can decrease, after a worker's clock was ahead.
 */
final class Watermarks {
  private Watermarks() {}

  static Map<String, Long> readWatermarks(MetadataView view, List<StreamOutput> outputs) {
    return readTimes(view, StreamCatalog.WATERMARKS, outputs, UnaryOperator.identity());
  }

  static Map<String, Long> readHighestEventTimes(MetadataView view, List<StreamOutput> outputs) {
    return readTimes(view, StreamCatalog.WATERMARKS, outputs, StreamCatalog::buildEventTimeKey);
  }

  /**
   * Returns the clocks that can exceed {@code retentionMicros}. An output without a retention
   * deletes no events, so it follows {@code confirmedMicros} without waiting for Kafka's
   * timestamps.
   */
  static Map<String, Long> readClocks(
      MetadataView view, List<StreamOutput> outputs, long retentionMicros, long confirmedMicros) {
    Map<String, Long> clocks =
        readTimes(view, StreamCatalog.HIGHEST_CLOCKS, outputs, UnaryOperator.identity());
    if (confirmedMicros > retentionMicros) {
      outputs.stream()
          .filter(output -> output.spec().retentionMicros() == 0)
          .forEach(output -> clocks.merge(output.getId(), confirmedMicros, Math::max));
    }
    return clocks;
  }

  static @Nullable Long findMillis(MetadataView view, String key) {
    return view.get(StreamCatalog.WATERMARKS, key)
        .map(time -> TimeUnit.MICROSECONDS.toMillis(time.micros()))
        .orElse(null);
  }

  /** Makes the failure at a missed tombstone repeat, also after the topic's retention is raised. */
  static void recordFailure(MetadataTransaction transaction, String outputId, String error) {
    if (error.contains(SourceOffsets.TOMBSTONE_ERROR)) {
      transaction.put(
          StreamCatalog.WATERMARKS,
          StreamCatalog.buildSyncTimeKey(outputId),
          new Watermark(TimeUnit.MILLISECONDS.toMicros(SourceOffsets.EXPIRED_SYNC_MILLIS)));
    }
  }

  /** Returns the times of {@code keyspace} by output id. */
  private static Map<String, Long> readTimes(
      MetadataView view,
      Keyspace<Watermark> keyspace,
      List<StreamOutput> outputs,
      UnaryOperator<String> keyBuilder) {
    Map<String, Long> times = new HashMap<>();
    for (StreamOutput output : outputs) {
      view.get(keyspace, keyBuilder.apply(output.getId()))
          .ifPresent(time -> times.put(output.getId(), time.micros()));
    }
    return times;
  }

  /** Advances the times of the {@code outputs} that took part in {@code checkpoint}. */
  static void writeWatermarks(
      MetadataTransaction transaction, List<StreamOutput> outputs, PendingCheckpoint checkpoint) {
    Map<String, Long> watermarks = checkpoint.getWatermarks();
    Map<String, Long> timesByKey = new HashMap<>();
    Map<String, Long> tombstoneTimesByKey = new HashMap<>();

    for (StreamReport.SourceCheckpointed source : checkpoint.getSources()) {
      for (StreamReport.OutputProgress progress : source.outputs()) {
        if (progress.highestEventMicros() != null) {
          timesByKey.merge(
              StreamCatalog.buildEventTimeKey(progress.outputId()),
              progress.highestEventMicros(),
              Math::max);
        }
        // A time in the future is from a worker's wrong clock, and would hide an expired tombstone.
        long skewMillis = 0;
        if (progress.syncMillis() != null) {
          skewMillis = Math.max(0, progress.syncMillis() - System.currentTimeMillis());
          tombstoneTimesByKey.merge(
              StreamCatalog.buildSyncTimeKey(progress.outputId()),
              TimeUnit.MILLISECONDS.toMicros(progress.syncMillis() - skewMillis),
              Math::min);
        }
        if (progress.tombstoneDeadlineMillis() != null) {
          tombstoneTimesByKey.merge(
              StreamCatalog.buildTombstoneDeadlineKey(progress.outputId()),
              TimeUnit.MILLISECONDS.toMicros(progress.tombstoneDeadlineMillis() - skewMillis),
              Math::min);
        }
      }
    }
    tombstoneTimesByKey.forEach(
        (key, micros) -> transaction.put(StreamCatalog.WATERMARKS, key, new Watermark(micros)));
    timesByKey.forEach(
        (key, micros) -> advanceTime(transaction, StreamCatalog.WATERMARKS, key, micros));
    for (StreamOutput output : outputs) {
      long nowMicros = checkpoint.getNextInterval().getNowMicros(output.getId());
      long micros =
          output.spec().plan().listSources().stream()
                  .anyMatch(source -> source.eventTimeColumn() != null)
              ? watermarks.getOrDefault(output.getId(), Long.MAX_VALUE)
              : findViewWatermark(transaction.getSnapshot(), output);
      if (micros != Long.MAX_VALUE) {
        advanceTime(
            transaction, StreamCatalog.WATERMARKS, output.getId(), Math.min(micros, nowMicros));
      }
      if (output.spec().plan().stages().stream().anyMatch(Watermarks::filtersByClock)) {
        advanceTime(transaction, StreamCatalog.HIGHEST_CLOCKS, output.getId(), nowMicros);
      }
    }
  }

  /**
   * Returns the lowest watermark of the views that {@code output} reads. No lateness applies to the
   * rows of a view, so this only selects the state that leaves the local disks.
   */
  private static long findViewWatermark(MetadataSnapshot snapshot, StreamOutput output) {
    return output.spec().plan().listViewIds().stream()
        .mapToLong(viewId ->
            ViewCursor.findCursor(snapshot, output.getId(), viewId).isPresent()
                ? Long.MIN_VALUE
                : getTime(snapshot, StreamCatalog.WATERMARKS, viewId))
        .reduce(Long.MAX_VALUE, Math::min);
  }

  private static boolean filtersByClock(StreamStage stage) {
    return stage.head() instanceof StageHead.Keyed(_, KeyedFunction.TimeFilter filter)
        && filter.threshold() != null;
  }

  private static void advanceTime(
      MetadataTransaction transaction, Keyspace<Watermark> keyspace, String key, long micros) {
    if (micros > getTime(transaction.getSnapshot(), keyspace, key)) {
      transaction.put(keyspace, key, new Watermark(micros));
    }
  }

  private static long getTime(MetadataView view, Keyspace<Watermark> keyspace, String key) {
    return view.get(keyspace, key).map(Watermark::micros).orElse(Long.MIN_VALUE);
  }
}
