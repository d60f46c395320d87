package io.crossdock.metastore.settings;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import io.crossdock.sql.Statement;
import io.crossdock.sql.optimizer.settings.Rewrite;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.WorkloadClass;
import io.crossdock.vector.text.TimeZones;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The values of SET and SHOW. Immutable, so that a rollback restores an earlier instance. */
public record SessionSettings(Map<String, String> values) {
  /**
   * A known setting.
   *
   * @param isReported whether the server sends ParameterStatus for it
   * @param normalizer returns the canonical form of a value, or throws IllegalArgumentException or
   *     DateTimeException; null for a read-only setting
   */
  private record Definition(
      String name,
      String defaultValue,
      boolean isReported,
      @Nullable UnaryOperator<String> normalizer) {}

  public static final String ISOLATION = "transaction_isolation";
  public static final String READ_ONLY = "transaction_read_only";
  private static final String IDLE_TIMEOUT = "idle_in_transaction_session_timeout";

  private static final Pattern DURATION =
      Pattern.compile("\\s*([0-9]{1,10})\\s*(ms|s|min|h|d)?\\s*");

  private static final String REWRITE_NAME =
      Arrays.stream(Rewrite.values())
          .map(rewrite -> rewrite.name().toLowerCase(Locale.ROOT))
          .collect(Collectors.joining("|", "(", ")"));

  private static final Map<String, Definition> DEFINITIONS =
      indexByName(
          new Definition("application_name", "", true, value -> value),
          new Definition("role", "none", false, value -> value),
          new Definition(
              "disabled_rewrites",
              "",
              false,
              allowAny("(" + REWRITE_NAME + "(, *" + REWRITE_NAME + ")*)?")),
          new Definition(
              "client_encoding",
              "UTF8",
              true,
              allowOnly("UTF8", "utf-?8|'utf-8'|unicode|sql_ascii")),
          new Definition(
              "client_min_messages",
              "notice",
              false,
              allowAny("debug[1-5]?|log|info|notice|warning|error")),
          new Definition(
              "DateStyle", "ISO, MDY", true, allowOnly("ISO, MDY", "iso(\\s*,\\s*mdy)?")),
          new Definition(
              "default_transaction_isolation",
              "read committed",
              false,
              SessionSettings::normalizeIsolation),
          new Definition(
              "default_transaction_read_only", "off", true, SessionSettings::normalizeBoolean),
          new Definition("default_table_access_method", "iceberg", false, null),
          new Definition("extra_float_digits", "1", false, allowAny("[1-3]")),
          new Definition(IDLE_TIMEOUT, "10min", false, SessionSettings::normalizeDuration),
          new Definition("in_hot_standby", "off", true, null),
          new Definition("integer_datetimes", "on", true, null),
          new Definition("IntervalStyle", "postgres", true, allowAny("postgres")),
          // No identifier is truncated, so only the length of SQL text limits it.
          new Definition("max_identifier_length", "16777216", false, null),
          new Definition("operator_memory_kb", "0", false, allowAny("0|[1-9][0-9]{0,8}")),
          new Definition("search_path", "\"$user\", public", false, value -> value),
          new Definition("server_encoding", "UTF8", true, null),
          new Definition("password_encryption", "scram-sha-256", false, null),
          new Definition("server_version", "16.0", true, null),
          new Definition("server_version_num", "160000", false, null),
          new Definition("size_estimate_factor", "1", false, allowAny("[1-9][0-9]{0,8}")),
          new Definition("standard_conforming_strings", "on", true, allowOnly("on", "on|true")),
          new Definition("statement_timeout", "0", false, SessionSettings::normalizeDuration),
          new Definition("TimeZone", "UTC", true, SessionSettings::normalizeTimeZone),
          new Definition(ISOLATION, "read committed", false, SessionSettings::normalizeIsolation),
          new Definition(READ_ONLY, "off", false, SessionSettings::normalizeBoolean),
          new Definition("workload_class", "auto", false, allowAny("auto|interactive|batch")));

  public static final SessionSettings DEFAULTS = new SessionSettings(Map.of());

  /** Applies a startup message, including the {@code -c name=value} words of its options. */
  public SessionSettings withStartupParameters(Map<String, String> parameters) {
    SessionSettings settings = this;
    for (Map.Entry<String, String> parameter : parameters.entrySet()) {
      switch (parameter.getKey()) {
        case "user", "database" -> {}
        case "options" -> {
          for (String word : parameter.getValue().strip().split("(?<!\\\\)\\s+")) {
            String[] assignment =
                word.replaceAll("\\\\(.)", "$1").replaceFirst("^(--|-c)", "").split("=", 2);
            if (assignment.length == 2) {
              settings = settings.withStartupValue(assignment[0].replace('-', '_'), assignment[1]);
            } else if (!assignment[0].isEmpty()) {
              throw QueryException.createUnsupported("the startup option \"%s\"".formatted(word));
            }
          }
        }
        default -> settings = settings.withStartupValue(parameter.getKey(), parameter.getValue());
      }
    }
    return settings;
  }

  private SessionSettings withStartupValue(String name, String value) {
    return withValue(
        name, name.equalsIgnoreCase("search_path") ? SearchPaths.foldUnquotedNames(value) : value);
  }

  public SessionSettings withValue(String name, String value) {
    Definition definition = getDefinition(name);
    if (definition.normalizer() == null) {
      throw new QueryException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "parameter \"%s\" cannot be changed".formatted(name));
    }
    Map<String, String> next = new HashMap<>(values);
    try {
      next.put(definition.name(), definition.normalizer().apply(value));
    } catch (IllegalArgumentException | DateTimeException e) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid value for parameter \"%s\": \"%s\" (%s)"
              .formatted(definition.name(), value, e.getMessage()),
          e);
    }
    return new SessionSettings(Map.copyOf(next));
  }

  /** Applies SET, or RESET to the value in {@code initial}. */
  public SessionSettings withVariable(Statement.SetVariable set, SessionSettings initial) {
    if (set.value() != null) {
      return withValue(set.name(), set.value());
    }
    return set.name().equals("all")
        ? initial.withModesOf(this, "")
        : withValueOf(initial, set.name());
  }

  /** Returns these settings with {@code name} as it is in {@code source}: set or not set. */
  SessionSettings withValueOf(SessionSettings source, String name) {
    Map<String, String> next =
        new HashMap<>(withValue(name, source.findValue(name).orElse("")).values);
    next.compute(getCanonicalName(name), (key, _) -> source.values.get(key));
    return new SessionSettings(Map.copyOf(next));
  }

  /**
   * Sets each transaction mode to the value that {@code source} has for its name with {@code
   * prefix}.
   */
  public SessionSettings withModesOf(SessionSettings source, String prefix) {
    SessionSettings result = this;
    for (String name : List.of(ISOLATION, READ_ONLY)) {
      String value = source.getValue(prefix + name);
      result = value.equals(getValue(name)) ? result : result.withValue(name, value);
    }
    return result;
  }

  public boolean isReadOnly() {
    return getValue(READ_ONLY).equals("on");
  }

  public boolean isRepeatableRead() {
    return getValue(ISOLATION).equals("repeatable read");
  }

  public boolean sendsNotices() {
    return !Set.of("warning", "error").contains(getValue("client_min_messages"));
  }

  /** Zero means none. The default does not apply to a transaction that holds no resources. */
  public Duration getIdleTimeout(boolean holdsResources) {
    return holdsResources || values.containsKey(IDLE_TIMEOUT)
        ? parseDuration(getValue(IDLE_TIMEOUT))
        : Duration.ZERO;
  }

  public String getValue(String name) {
    Definition definition = getDefinition(name);
    if (isCustomName(name) && !values.containsKey(definition.name())) {
      throw createUnrecognized(name);
    }
    return values.getOrDefault(definition.name(), definition.defaultValue());
  }

  public Optional<String> findValue(String name) {
    return Optional.of(name)
        .map(key -> key.toLowerCase(Locale.ROOT))
        .filter(key -> DEFINITIONS.containsKey(key) || values.containsKey(key))
        .map(this::getValue);
  }

  /** Returns the spelling of {@code name} that SHOW uses as its column name. */
  public static String getCanonicalName(String name) {
    return getDefinition(name).name();
  }

  public Map<String, String> listValues(boolean reportedOnly) {
    Map<String, String> result = new LinkedHashMap<>();
    for (Definition definition : DEFINITIONS.values()) {
      if (definition.isReported() || !reportedOnly) {
        result.put(
            definition.name(), values.getOrDefault(definition.name(), definition.defaultValue()));
      }
    }
    return result;
  }

  /** Returns the role of SET ROLE. */
  public Optional<String> findRoleName() {
    return Optional.of(getValue("role")).filter(name -> !name.equals("none"));
  }

  public ZoneId getTimeZone() {
    return TimeZones.parseZone(getValue("timezone"));
  }

  /** Returns the statement timeout; zero means none. */
  public Duration getStatementTimeout() {
    return parseDuration(getValue("statement_timeout"));
  }

  public Set<Rewrite> getDisabledRewrites() {
    return Splitter.on(',')
        .trimResults()
        .omitEmptyStrings()
        .splitToStream(getValue("disabled_rewrites").toUpperCase(Locale.ROOT))
        .map(Rewrite::valueOf)
        .collect(Collectors.toSet());
  }

  public int getSizeEstimateFactor() {
    return Integer.parseInt(getValue("size_estimate_factor"));
  }

  public WorkloadClass getWorkloadClass(WorkloadClass defaultClass) {
    String value = getValue("workload_class");
    return value.equals("auto")
        ? defaultClass
        : WorkloadClass.valueOf(value.toUpperCase(Locale.ROOT));
  }

  public List<String> getSearchPath(String userName) {
    return SearchPaths.parseNames(getValue("search_path")).stream()
        .map(schemaName -> schemaName.equals("$user") ? userName : schemaName)
        .toList();
  }

  private static Definition getDefinition(String name) {
    String key = name.toLowerCase(Locale.ROOT);
    Definition definition =
        isCustomName(name) ? new Definition(key, "", false, value -> value) : DEFINITIONS.get(key);
    if (definition == null) {
      throw createUnrecognized(name);
    }
    return definition;
  }

  /** As in PostgreSQL, SET defines a parameter whose name has a prefix. */
  private static boolean isCustomName(String name) {
    return name.contains(".");
  }

  private static QueryException createUnrecognized(String name) {
    return new QueryException(
        SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"%s\"".formatted(name));
  }

  private static Map<String, Definition> indexByName(Definition... definitions) {
    Map<String, Definition> byName = new LinkedHashMap<>();
    for (Definition definition : definitions) {
      byName.put(definition.name().toLowerCase(Locale.ROOT), definition);
    }
    return byName;
  }

  private static UnaryOperator<String> allowAny(String pattern) {
    return value -> {
      String normalized = value.strip().toLowerCase(Locale.ROOT);
      checkArgument(normalized.matches(pattern), "supported values: %s", pattern);
      return normalized;
    };
  }

  private static UnaryOperator<String> allowOnly(String canonicalValue, String spellingPattern) {
    return value -> {
      checkArgument(
          value.strip().toLowerCase(Locale.ROOT).matches(spellingPattern),
          "only %s is supported",
          canonicalValue);
      return canonicalValue;
    };
  }

  private static String normalizeBoolean(String value) {
    return allowAny("on|true|yes|1|off|false|no|0").apply(value).matches("on|true|yes|1")
        ? "on"
        : "off";
  }

  private static String normalizeIsolation(String value) {
    if (value.strip().equalsIgnoreCase("serializable")) {
      throw QueryException.createUnsupported("ISOLATION LEVEL SERIALIZABLE");
    }
    return allowAny("read committed|read uncommitted|repeatable read").apply(value);
  }

  private static String normalizeDuration(String value) {
    return parseDuration(value).isZero() ? "0" : value.strip();
  }

  private static Duration parseDuration(String value) {
    Matcher matcher = DURATION.matcher(value);
    checkArgument(matcher.matches(), "expected an integer and one of the units ms, s, min, h, d");
    long amount = Long.parseLong(matcher.group(1));
    return switch (matcher.group(2)) {
      case "s" -> Duration.ofSeconds(amount);
      case "min" -> Duration.ofMinutes(amount);
      case "h" -> Duration.ofHours(amount);
      case "d" -> Duration.ofDays(amount);
      case null, default -> Duration.ofMillis(amount);
    };
  }

  /** As in PostgreSQL, a plain number counts hours east of Greenwich, unlike a POSIX offset. */
  private static String normalizeTimeZone(String value) {
    String name = value.strip();
    if (name.matches("[+-]?[0-9]{1,2}")) {
      int hours = Integer.parseInt(name);
      name = String.format(Locale.ROOT, "<%+03d>%+03d", hours, -hours);
    }
    ZoneId zone = TimeZones.parseZone(name);
    if (zone instanceof ZoneOffset) {
      return name.equalsIgnoreCase("UTC") ? "UTC" : name;
    }
    return zone.getId();
  }
}
