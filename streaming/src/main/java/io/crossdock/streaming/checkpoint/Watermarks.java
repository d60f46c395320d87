package io.crossdock.streaming.checkpoint;

import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.metastore.stream.ViewCursor;
import io.crossdock.metastore.stream.Watermark;
import io.crossdock.protocol.stream.StreamReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The logged watermark of each output: the lowest of its partitions that are not idle, and of the
 * views that it reads. It never decreases.
 */
final class Watermarks {
  private Watermarks() {}

  /** Returns the known watermarks by output id. */
  static Map<String, Long> readWatermarks(MetadataView view, List<StreamOutput> outputs) {
    Map<String, Long> watermarks = new HashMap<>();
    for (StreamOutput output : outputs) {
      view.get(StreamCatalog.WATERMARKS, output.getId())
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
                : Math.min(micros, getWatermark(snapshot, viewId));
      }
      // One event with a time far in the future must not make all others late.
      long limited = Math.min(micros, checkpoint.getNowMicros());
      if (micros != Long.MAX_VALUE && limited > getWatermark(snapshot, output.getId())) {
        transaction.put(StreamCatalog.WATERMARKS, output.getId(), new Watermark(limited));
      }
    }
  }

  private static long getWatermark(MetadataView view, String outputId) {
    return view.get(StreamCatalog.WATERMARKS, outputId)
        .map(Watermark::micros)
        .orElse(Long.MIN_VALUE);
  }
}
