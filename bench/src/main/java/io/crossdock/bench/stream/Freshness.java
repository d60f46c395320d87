package io.crossdock.bench.stream;

import io.crossdock.bench.report.Distribution;
import io.crossdock.bench.stream.EventProducer.Marker;
import io.crossdock.bench.stream.EventProducer.Production;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoublePredicate;

/** The delay from append to visibility, sampled for each view, partition and producer marker. */
final class Freshness {
  private record Sample(double sentSeconds, double visibleSeconds) {}

  private final List<Sample> samples = new ArrayList<>();

  /**
   * Samples the first event after each marker. One that never became visible has infinite delay.
   */
  void addView(Production production, List<Checkpoint> checkpoints) {
    for (int partition = 0; partition < production.endOffsets().length; partition++) {
      int index = 0;
      for (Marker marker : production.markers()) {
        long offset = marker.nextOffsets()[partition];
        while (index < checkpoints.size()
            && checkpoints.get(index).offsets()[partition] <= offset) {
          index++;
        }
        if (offset < production.endOffsets()[partition]) {
          samples.add(
              new Sample(
                  marker.seconds(),
                  index < checkpoints.size()
                      ? checkpoints.get(index).seenSeconds()
                      : Double.POSITIVE_INFINITY));
        }
      }
    }
  }

  Distribution summarizeDelays(DoublePredicate isSendTimeIncluded) {
    return Distribution.of(
        samples.stream()
            .filter(sample -> isSendTimeIncluded.test(sample.sentSeconds()))
            .mapToDouble(sample -> sample.visibleSeconds() - sample.sentSeconds()));
  }

  /** Like summarizeDelays, without the time from the fault to the end of its recovery interval. */
  Distribution summarizeHealthyDelays(double faultSeconds, double recoveryEndSeconds) {
    return Distribution.of(
        samples.stream()
            .filter(sample ->
                sample.sentSeconds() < faultSeconds || sample.sentSeconds() >= recoveryEndSeconds)
            .mapToDouble(sample ->
                Math.min(
                        sample.visibleSeconds(),
                        sample.sentSeconds() < faultSeconds
                            ? faultSeconds
                            : Double.POSITIVE_INFINITY)
                    - sample.sentSeconds()));
  }

  /** Returns the time until every view shows, in every partition, an event sent after the fault. */
  double measureResumption(double faultSeconds) {
    double markerSeconds =
        samples.stream()
            .mapToDouble(Sample::sentSeconds)
            .filter(seconds -> seconds >= faultSeconds)
            .min()
            .orElse(Double.NaN);
    return samples.stream()
        .filter(sample -> sample.sentSeconds() == markerSeconds)
        .mapToDouble(sample -> sample.visibleSeconds() - faultSeconds)
        .max()
        .orElse(Double.NaN);
  }
}
