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
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StreamStage;
import io.crossdock.protocol.stream.StreamReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The logged watermark of each output: the lowest of its partitions that are not idle, and of the
 * views that it reads. It never decreases. Neither does the clock of an output with a time filter,
 * which has discarded the rows that its threshold has passed.
 */
final class Watermarks {
  private Watermarks() {}

  /** Returns the times of {@code keyspace} by output id. */
  static Map<String, Long> readTimes(
      MetadataView view, Keyspace<Watermark> keyspace, List<StreamOutput> outputs) {
    Map<String, Long> watermarks = new HashMap<>();
    for (StreamOutput output : outputs) {
      view.get(keyspace, output.getId())
          .ifPresent(watermark -> watermarks.put(output.getId(), watermark.micros()));
    }
    return watermarks;
  }

  /** Advances the watermarks of the {@code outputs} that took part in {@code checkpoint}. */
  static void writeWatermarks(
      MetadataTransaction transaction, List<StreamOutput> outputs, PendingCheckpoint checkpoint) {
    Map<String, Long> reported = new HashMap<>();
    for (StreamReport.SourceCheckpointed source : checkpoint.getSources()) {
      source
          .outputs()
          .forEach(progress ->
              reported.merge(progress.outputId(), progress.watermarkMicros(), Math::min));
    }
    MetadataSnapshot snapshot = transaction.getSnapshot();
    for (StreamOutput output : outputs) {
      long micros = reported.getOrDefault(output.getId(), Long.MAX_VALUE);
      for (String viewId : output.spec().plan().listViewIds()) {
        micros =
            ViewCursor.findCursor(snapshot, output.getId(), viewId).isPresent()
                ? Long.MIN_VALUE
                : Math.min(micros, getTime(snapshot, StreamCatalog.WATERMARKS, viewId));
      }
      // One event with a time far in the future must not make all others late.
      long limited = Math.min(micros, checkpoint.getNowMicros());
      if (micros != Long.MAX_VALUE) {
        advanceTime(transaction, StreamCatalog.WATERMARKS, output.getId(), limited);
      }
      if (output.spec().plan().stages().stream().anyMatch(Watermarks::filtersByClock)) {
        advanceTime(
            transaction, StreamCatalog.HIGHEST_CLOCKS, output.getId(), checkpoint.getNowMicros());
      }
    }
  }

  private static boolean filtersByClock(StreamStage stage) {
    return stage.head() instanceof StageHead.Keyed(_, KeyedFunction.TimeFilter filter)
        && filter.threshold() != null;
  }

  private static void advanceTime(
      MetadataTransaction transaction, Keyspace<Watermark> keyspace, String outputId, long micros) {
    if (micros > getTime(transaction.getSnapshot(), keyspace, outputId)) {
      transaction.put(keyspace, outputId, new Watermark(micros));
    }
  }

  private static long getTime(MetadataView view, Keyspace<Watermark> keyspace, String outputId) {
    return view.get(keyspace, outputId).map(Watermark::micros).orElse(Long.MIN_VALUE);
  }
}
