package io.crossdock.plan;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The options of a source that decide how a record becomes a row.
 *
 * @param registryUrl without a trailing slash; null if the records are JSON
 * @param hasTextDecimals whether Debezium writes decimals as text, and not as Base64
 * @param binaryMode how Debezium writes bytes as a string; null if the source does not declare it
 * @param skipsUnsupportedChanges whether a change that cannot be applied is only an invalid event
 * @param skipsInvalidEvents whether a query omits an invalid event instead of failing
 * @param estimatesTombstoneOrder whether a tombstone whose order is unknown gets an estimated time
 */
public record SourceEncoding(
    Envelope envelope,
    @Nullable String registryUrl,
    boolean hasTextDecimals,
    @Nullable BinaryMode binaryMode,
    boolean skipsUnsupportedChanges,
    boolean skipsInvalidEvents,
    boolean estimatesTombstoneOrder) {
  public static final String FORMAT = "format";
  public static final String ENVELOPE = "envelope";
  public static final String REGISTRY_URL = "schema_registry_url";
  public static final String REGISTRY_USERNAME = "schema_registry_username";
  public static final String REGISTRY_PASSWORD = "schema_registry_password";
  public static final String DECIMAL_HANDLING_MODE = "decimal_handling_mode";
  public static final String BINARY_HANDLING_MODE = "binary_handling_mode";
  public static final String ON_UNSUPPORTED_CHANGE = "on_unsupported_change";
  public static final String ON_INVALID_EVENT = "on_invalid_event";
  public static final String TOMBSTONE_ORDER = "tombstone_order";
  public static final Set<String> OPTION_NAMES =
      Set.of(
          FORMAT,
          ENVELOPE,
          REGISTRY_URL,
          REGISTRY_USERNAME,
          REGISTRY_PASSWORD,
          DECIMAL_HANDLING_MODE,
          BINARY_HANDLING_MODE,
          ON_UNSUPPORTED_CHANGE,
          ON_INVALID_EVENT,
          TOMBSTONE_ORDER);

  /** What a record's value is. */
  public enum Envelope {
    /** An event. */
    NONE,
    /** The new row of a key. */
    UPSERT,
    /** An operation with the old and the new row. */
    DEBEZIUM
  }

  /** The values of Debezium's {@code decimal.handling.mode}. */
  private enum DecimalMode {
    PRECISE,
    DOUBLE,
    STRING
  }

  /** The values of Debezium's {@code binary.handling.mode}. In JSON, bytes are Base64 too. */
  public enum BinaryMode {
    BYTES,
    BASE64,
    HEX
  }

  private enum TombstoneOrder {
    EXACT,
    ESTIMATED
  }

  private enum FailureAction {
    FAIL,
    SKIP
  }

  /** Validates and reads the options of a source. */
  public static SourceEncoding parseOptions(Map<String, String> options) {
    String format = options.getOrDefault(FORMAT, "json").toLowerCase(Locale.ROOT);
    if (!Set.of("json", "avro", "protobuf").contains(format)) {
      throw QueryException.createUnsupported(
          "format '%s'; the formats are 'json', 'avro' and 'protobuf', each with envelope 'none', 'upsert' or 'debezium'"
              .formatted(format));
    }
    String url = options.containsKey(REGISTRY_URL) ? normalizeUrl(options.get(REGISTRY_URL)) : null;
    if (url == null && !format.equals("json")) {
      throw createInvalid("format '%s' requires the option %s".formatted(format, REGISTRY_URL));
    }
    if (options.containsKey(REGISTRY_USERNAME) != options.containsKey(REGISTRY_PASSWORD)) {
      throw createInvalid(
          "the options %s and %s require each other"
              .formatted(REGISTRY_USERNAME, REGISTRY_PASSWORD));
    }
    return new SourceEncoding(
        TextFormat.parseChoice(options, ENVELOPE, Envelope.NONE),
        format.equals("json") ? null : url,
        TextFormat.parseChoice(options, DECIMAL_HANDLING_MODE, DecimalMode.PRECISE)
            == DecimalMode.STRING,
        options.containsKey(BINARY_HANDLING_MODE)
            ? TextFormat.parseChoice(options, BINARY_HANDLING_MODE, BinaryMode.BYTES)
            : null,
        TextFormat.parseChoice(options, ON_UNSUPPORTED_CHANGE, FailureAction.FAIL)
            == FailureAction.SKIP,
        TextFormat.parseChoice(options, ON_INVALID_EVENT, FailureAction.FAIL) == FailureAction.SKIP,
        TextFormat.parseChoice(options, TOMBSTONE_ORDER, TombstoneOrder.EXACT)
            == TombstoneOrder.ESTIMATED);
  }

  /** The error does not quote {@code url}, which can contain a password. */
  private static String normalizeUrl(String url) {
    boolean isValid;
    try {
      isValid =
          url.matches("(?i)https?://[^@?#,]+")
              && new URI(url).getHost() != null
              && new URI(url).getPort() <= 0xFFFF;
    } catch (URISyntaxException _) {
      isValid = false;
    }
    if (!isValid) {
      throw createInvalid(
          "%s is not one http or https URL without credentials and without a query"
              .formatted(REGISTRY_URL));
    }
    return url.replaceFirst("/+$", "");
  }

  private static QueryException createInvalid(String message) {
    return new QueryException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
