package io.crossdock.metastore.stream;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.crossdock.plan.EventFormat;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.SourceEncoding;
import io.crossdock.plan.stream.KafkaSettings;
import io.crossdock.plan.stream.KeyedInput;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.vector.DataType;
import io.crossdock.vector.Intervals;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.text.ValueText;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Validates and reads the {@code WITH} options of sources, views and sinks. */
public final class StreamOptions {
  static final String BOOTSTRAP_SERVERS = "bootstrap_servers";
  static final String TOPIC = "topic";
  public static final String PARALLELISM = "parallelism";
  public static final String RETENTION = "retention";
  public static final String ALLOWED_LATENESS = "allowed_lateness";
  public static final String UPDATE_MODE = "update_mode";
  public static final String CHECKPOINT_INTERVAL = "checkpoint_interval";
  public static final String CHECKPOINT_STORAGE = "checkpoint_storage";
  public static final String ALLOW_DUPLICATES = "allow_duplicates";

  private static final int DEFAULT_PARALLELISM = 8;

  /** Each key group writes about 3 objects per checkpoint; see journal/live-queries.md. */
  private static final int MAX_DEFAULT_KEY_GROUP_COUNT = 4;

  private static final int MAX_PARALLELISM = 256;
  static final Duration DEFAULT_CHECKPOINT_INTERVAL = Duration.ofSeconds(2);
  private static final Duration MIN_CHECKPOINT_INTERVAL = Duration.ofMillis(100);
  private static final Duration MAX_DURATION = Duration.ofDays(365_000);

  private StreamOptions() {}

  public static void checkSourceOptions(SourceDefinition source) {
    Map<String, String> options = new TreeMap<>(source.options());
    options.keySet().removeIf(name -> name.startsWith(KafkaSettings.PROPERTY_PREFIX));
    checkOptionNames(
        options,
        Sets.union(
            Sets.union(
                EventFormat.listUnitOptionNames(source.columns()), SourceEncoding.OPTION_NAMES),
            Set.of(
                "connector",
                BOOTSTRAP_SERVERS,
                TOPIC,
                EventFormat.DATE_ORDER,
                EventFormat.NUMERIC_TIME_ZONE,
                "sasl_username",
                "sasl_password",
                StartupOptions.MODE,
                StartupOptions.TIMESTAMP,
                StartupOptions.GROUP_ID,
                PARALLELISM,
                CHECKPOINT_STORAGE,
                CHECKPOINT_INTERVAL)));
    checkConnectionOptions("source", source);
    checkAlterableOptions(source);
    if ((SourceEncoding.parseOptions(options).envelope() == SourceEncoding.Envelope.NONE)
        != source.primaryKey().isEmpty()) {
      throw createInvalid("PRIMARY KEY and envelope 'upsert' or 'debezium' require each other");
    }
  }

  /** Validates the options that sources and Kafka sinks share. */
  public static void checkConnectionOptions(String kindName, SourceDefinition source) {
    Map<String, String> options = source.options();
    for (String name : List.of("connector", BOOTSTRAP_SERVERS, TOPIC)) {
      if (options.getOrDefault(name, "").isBlank()) {
        throw createInvalid("a %s requires the option %s".formatted(kindName, name));
      }
    }
    checkOnlyValue(options, "connector", "kafka");
    if (!KafkaSettings.getTopic(source).matches("[A-Za-z0-9._-]{1,249}")) {
      throw createInvalid(
          "topic '%s' is not a Kafka topic name".formatted(KafkaSettings.getTopic(source)));
    }
    for (String server : getBootstrapServers(source).split(",", -1)) {
      if (!server.strip().matches("\\S+:[0-9]{1,5}")) {
        throw createInvalid("%s entry '%s' is not host:port".formatted(BOOTSTRAP_SERVERS, server));
      }
    }
    KafkaSettings.createClientProperties(source);
  }

  /** Throws 0A000 if the option {@code name} is set and is not {@code supportedValue}. */
  public static void checkOnlyValue(
      Map<String, String> options, String name, String supportedValue) {
    if (!options.getOrDefault(name, supportedValue).equalsIgnoreCase(supportedValue)) {
      throw QueryException.createUnsupported("%s '%s'".formatted(name, options.get(name)));
    }
  }

  /** Validates the {@code changes} of {@code ALTER SOURCE}, and returns the changed source. */
  public static SourceDefinition alterSourceOptions(
      SourceDefinition source, Map<String, String> changes) {
    checkOptionNames(
        changes,
        Sets.union(
            EventFormat.listUnitOptionNames(source.columns()),
            Set.of(
                PARALLELISM,
                CHECKPOINT_INTERVAL,
                CHECKPOINT_STORAGE,
                EventFormat.NUMERIC_TIME_ZONE,
                SourceEncoding.TOMBSTONE_ORDER,
                SourceEncoding.DECIMAL_HANDLING_MODE,
                SourceEncoding.BINARY_HANDLING_MODE,
                SourceEncoding.ON_UNSUPPORTED_CHANGE,
                SourceEncoding.ON_INVALID_EVENT)));
    Map<String, String> options = new TreeMap<>(source.options());
    options.putAll(EventFormat.addUnitCheck(changes));
    SourceDefinition changed = source.withOptions(options);
    checkAlterableOptions(changed);
    if (changes.keySet().stream().anyMatch(EventFormat::isUnitOption)) {
      checkNumericTimeZone(changed);
    }
    return changed;
  }

  /** Throws 22023 if the numbers of a column can count in UTC or in the source's other zone. */
  public static void checkNumericTimeZone(SourceDefinition source) {
    EventFormat format = EventFormat.parseOptions(source.options());
    SourceEncoding encoding = SourceEncoding.parseOptions(source.options());
    if (encoding.envelope() != SourceEncoding.Envelope.DEBEZIUM
        || encoding.registryUrl() != null
        || format.zone().equals(ZoneOffset.UTC)
        || source.options().containsKey(EventFormat.NUMERIC_TIME_ZONE)) {
      return;
    }
    for (DataType.Field column : source.columns()) {
      if (format.hasLocalNumbers(column) && !source.metadataColumns().containsKey(column.name())) {
        throw createInvalid(
            "a number in the TIMESTAMPTZ column \"%1$s\" can count from 1970 in UTC, or be a local time in %2$s; set the option %3$s to 'UTC' or '%2$s'"
                .formatted(column.name(), format.zone(), EventFormat.NUMERIC_TIME_ZONE));
      }
    }
  }

  private static void checkAlterableOptions(SourceDefinition source) {
    var _ = EventFormat.parseOptions(source.options());
    var _ = SourceEncoding.parseOptions(source.options());
    getParallelism(source);
    stagesCheckpoints(source);
    if (getCheckpointInterval(source).compareTo(MIN_CHECKPOINT_INTERVAL) < 0) {
      throw createInvalid(
          "%s '%s' is below the minimum of %d ms"
              .formatted(
                  CHECKPOINT_INTERVAL,
                  source.options().get(CHECKPOINT_INTERVAL),
                  MIN_CHECKPOINT_INTERVAL.toMillis()));
    }
  }

  public static void checkOptionNames(Map<String, String> options, Set<String> supportedNames) {
    for (String name : options.keySet()) {
      if (!supportedNames.contains(name)) {
        throw QueryException.createUnsupported(
            "option \"%s\"; the options of this statement are %s"
                .formatted(name, new TreeSet<>(supportedNames)));
      }
    }
  }

  public static String getBootstrapServers(SourceDefinition source) {
    return requireNonNull(source.options().get(BOOTSTRAP_SERVERS));
  }

  /** Returns the largest number of workers that read the source. */
  public static int getParallelism(SourceDefinition source) {
    return parseParallelism(source.options(), DEFAULT_PARALLELISM);
  }

  /** Returns a view's number of key groups, which by default follows the size of the cluster. */
  public static int getKeyGroupCount(
      Map<String, String> viewOptions, StreamPlan plan, int workerCount) {
    int parallelism =
        parseParallelism(viewOptions, Math.clamp(workerCount, 2, MAX_DEFAULT_KEY_GROUP_COUNT));
    List<KeyedInput> inputs =
        plan.stages().stream().flatMap(stage -> stage.getInputs().stream()).toList();
    if (inputs.isEmpty()) {
      return 0;
    }
    return inputs.stream().allMatch(input -> input.keyIndexes().isEmpty()) ? 1 : parallelism;
  }

  public static Duration getCheckpointInterval(SourceDefinition source) {
    return parseDuration(source.options(), CHECKPOINT_INTERVAL, DEFAULT_CHECKPOINT_INTERVAL);
  }

  /**
   * Returns true if the files of checkpoints commit on two workers' disks, and are uploaded beside
   * the next checkpoints. That keeps the blob store's latency and stalls out of the freshness. It
   * is off by default, because it has not run on a large cluster, and most tests of streams have
   * not run with it. Turn it on for a source on S3 that needs a freshness below 2 s. See
   * journal/staged-checkpoints.md.
   */
  public static boolean stagesCheckpoints(SourceDefinition source) {
    return parseSwitch(source.options(), CHECKPOINT_STORAGE, "blob_store", "workers");
  }

  /** Returns zero if an event counts however late it is. */
  public static Duration getAllowedLateness(Map<String, String> options) {
    return parseDuration(options, ALLOWED_LATENESS, Duration.ZERO);
  }

  /** Returns zero if windows never expire. */
  public static Duration getRetention(Map<String, String> viewOptions) {
    return parseDuration(viewOptions, RETENTION, Duration.ZERO);
  }

  public static boolean isCopyOnWrite(Map<String, String> viewOptions) {
    return parseSwitch(viewOptions, UPDATE_MODE, "merge-on-read", "copy-on-write");
  }

  public static boolean allowsDuplicates(Map<String, String> sinkOptions) {
    return parseSwitch(sinkOptions, ALLOW_DUPLICATES, "false", "true");
  }

  /** Returns true if the sink continues at the offsets of a dropped one. */
  public static boolean isResumed(Map<String, String> sinkOptions) {
    return parseSwitch(sinkOptions, StartupOptions.MODE, "source", "resume");
  }

  /** Returns true if the option {@code name} is {@code otherValue}. */
  public static boolean parseSwitch(
      Map<String, String> options, String name, String defaultValue, String otherValue) {
    String value = options.getOrDefault(name, defaultValue);
    if (!value.equalsIgnoreCase(defaultValue) && !value.equalsIgnoreCase(otherValue)) {
      throw createInvalid(
          "%s '%s' is not '%s' or '%s'".formatted(name, value, defaultValue, otherValue));
    }
    return value.equalsIgnoreCase(otherValue);
  }

  private static int parseParallelism(Map<String, String> options, int defaultValue) {
    String text = options.get(PARALLELISM);
    if (text == null) {
      return defaultValue;
    }
    int parallelism = text.matches("[0-9]{1,4}") ? Integer.parseInt(text) : 0;
    if (parallelism < 1 || parallelism > MAX_PARALLELISM) {
      throw createInvalid(
          "%s '%s' is not an integer from 1 to %d".formatted(PARALLELISM, text, MAX_PARALLELISM));
    }
    return parallelism;
  }

  private static Duration parseDuration(
      Map<String, String> options, String name, Duration defaultValue) {
    String text = options.get(name);
    if (text == null) {
      return defaultValue;
    }
    ScalarValue.Int128Value interval =
        (ScalarValue.Int128Value) ValueText.parse(DataType.INTERVAL, text, ZoneOffset.UTC);
    Duration duration =
        Duration.ofDays(Intervals.getNormalizedDays(interval.high(), interval.low()))
            .plusNanos(Intervals.getNormalizedMicros(interval.low()) * 1000);
    if (!duration.isPositive() || duration.compareTo(MAX_DURATION) > 0) {
      throw createInvalid(
          "%s '%s' is not a positive interval of at most %d days"
              .formatted(name, text, MAX_DURATION.toDays()));
    }
    return duration;
  }

  private static QueryException createInvalid(String message) {
    return new QueryException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
