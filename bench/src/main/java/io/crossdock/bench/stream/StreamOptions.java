package io.crossdock.bench.stream;

import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The parameters of the event stream and its topic. */
public final class StreamOptions {
  @Option(names = "--event-rate", paramLabel = "N", description = "Events per second.")
  long eventsPerSecond;

  @Option(
      names = "--late-fraction",
      paramLabel = "F",
      description = "Fraction of events that are late.")
  double lateFraction;

  @Option(
      names = "--late-seconds",
      paramLabel = "S",
      defaultValue = "30",
      description = "How late they are (default: 30).")
  long lateSeconds;

  @Option(
      names = "--time-acceleration",
      paramLabel = "N",
      defaultValue = "1",
      description = "Seconds of event time in one second of the run (default: 1).")
  long timeAcceleration;

  @Option(
      names = "--hot-key-fraction",
      paramLabel = "F",
      defaultValue = "0",
      description = "Fraction of events that have one hub, route and customer (default: 0).")
  public double hotKeyFraction;

  @Option(
      names = "--history-sink",
      arity = "1",
      paramLabel = "true|false",
      description = "Also append the events to a table.")
  public boolean hasHistorySink;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      defaultValue = "8",
      description = "Partitions of the topic (default: 8).")
  int partitionCount;

  @Option(
      names = "--source-parallelism",
      paramLabel = "N",
      description = "The most workers that read the topic (default: the cluster's default).")
  @Nullable Integer sourceParallelism;

  @Option(
      names = "--checkpoint-interval",
      paramLabel = "S",
      description = "Seconds between checkpoints (default: the cluster's default).")
  @Nullable Double checkpointIntervalSeconds;

  @Option(
      names = "--view-option",
      paramLabel = "[VIEW.]NAME=VALUE",
      description = "An option of one view or of all, such as parallelism=200; repeatable.")
  Map<String, String> viewOptions = new LinkedHashMap<>();

  @Option(
      names = "--broker-fsync",
      arity = "1",
      paramLabel = "true|false",
      description = "Whether brokers fsync the topic before they acknowledge.")
  boolean isFsyncEnabled;

  @Option(
      names = "--topic-retention-seconds",
      paramLabel = "S",
      defaultValue = "150",
      description = "Bounds the topic's disk use (default: 150).")
  long retentionSeconds;

  @Option(
      names = "--view-sample-seconds",
      paramLabel = "S",
      defaultValue = "3",
      description = "Interval at which one view's intermediate state is read (default: 3).")
  double sampleIntervalSeconds;

  EventSettings createSettings(long seed, Instant startTime) {
    return new EventSettings(
        seed,
        eventsPerSecond,
        startTime.toEpochMilli(),
        timeAcceleration,
        hotKeyFraction,
        lateFraction,
        lateSeconds * 1000,
        partitionCount);
  }

  long countEvents(double durationSeconds) {
    return Math.round(durationSeconds * (double) eventsPerSecond);
  }
}
