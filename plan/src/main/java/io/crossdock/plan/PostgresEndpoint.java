package io.crossdock.plan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.net.InetAddresses;
import com.google.common.primitives.Ints;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.net.URLEncoder;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The database of a PostgreSQL catalog.
 *
 * @param options those of CREATE CATALOG; the password is a ciphertext
 */
public record PostgresEndpoint(String catalogName, Map<String, String> options) {
  public static final String PASSWORD = "password";
  public static final Set<String> OPTION_NAMES =
      Set.of("host", "port", "database", "user", "sslmode", "sslrootcert", "parallelism");

  private static final Pattern HOST = Pattern.compile("[\\w.-]+|[\\p{XDigit}:]+");
  private static final Set<String> SSL_MODES =
      Set.of("disable", "prefer", "require", "verify-ca", "verify-full");
  private static final int MAX_PARALLELISM = 256;

  /** A read that waits for a lock can be behind a statement that waits for the master's. */
  private static final String SESSION_OPTIONS =
      "-c lock_timeout=60s -c IntervalStyle=postgres -c bytea_output=hex -c extra_float_digits=3 -c idle_in_transaction_session_timeout=0";

  /** Throws 22023 for a missing or invalid option. */
  public void validateOptions() {
    for (String name : List.of("host", "database", "user")) {
      checkOption(!options.getOrDefault(name, "").isEmpty(), name, "is required");
    }
    checkOption(HOST.matcher(getOption("host")).matches(), "host", "must be one name or address");
    checkOption(
        SSL_MODES.contains(getSslMode()), "sslmode", "must be one of " + new TreeSet<>(SSL_MODES));
    var _ = parseInteger("port", 5432, 0xFFFF);
    var _ = getParallelism();
  }

  /** Returns the most connections of one scan. */
  public int getParallelism() {
    return parseInteger("parallelism", 8, MAX_PARALLELISM);
  }

  private int parseInteger(String name, int defaultValue, int maximum) {
    int value =
        Objects.requireNonNullElse(
            Ints.tryParse(options.getOrDefault(name, Integer.toString(defaultValue))), 0);
    checkOption(value >= 1 && value <= maximum, name, "must be an integer from 1 to " + maximum);
    return value;
  }

  private static void checkOption(boolean isValid, String name, String requirement) {
    if (!isValid) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE, "option %s %s".formatted(name, requirement));
    }
  }

  private String getOption(String name) {
    return requireNonNull(options.get(name));
  }

  private String getSslMode() {
    String host = getOption("host");
    boolean isLoopback =
        host.equals("localhost")
            || (InetAddresses.isInetAddress(host)
                && InetAddresses.forString(host).isLoopbackAddress());
    return options.getOrDefault("sslmode", isLoopback ? "prefer" : "verify-full");
  }

  /** Returns a connection without auto-commit, whose results are text. Blocks. */
  public Connection openConnection(SecretCipher cipher) throws SQLException {
    Properties properties = new Properties();
    properties.setProperty("user", getOption("user"));
    // Without this property, the driver would read the password file of the node's account.
    properties.setProperty(
        PASSWORD, options.containsKey(PASSWORD) ? cipher.decryptValue(getOption(PASSWORD)) : "");
    properties.setProperty("sslmode", getSslMode());
    if (options.containsKey("sslrootcert")) {
      properties.setProperty("sslrootcert", getOption("sslrootcert"));
    } else if (getSslMode().startsWith("verify")) {
      properties.setProperty("sslfactory", "org.postgresql.ssl.DefaultJavaSSLFactory");
    }
    properties.setProperty("ApplicationName", "crossdock");
    properties.setProperty("options", SESSION_OPTIONS);
    properties.setProperty("connectTimeout", "10");
    properties.setProperty("loginTimeout", "30");
    properties.setProperty("tcpKeepAlive", "true");
    properties.setProperty("binaryTransfer", "false");
    // The detail of an error can quote rows that the statement's role must not read.
    properties.setProperty("logServerErrorDetail", "false");
    String host = getOption("host");
    Connection connection =
        DriverManager.getConnection(
            "jdbc:postgresql://%s:%d/%s"
                .formatted(
                    host.contains(":") ? "[" + host + "]" : host,
                    parseInteger("port", 5432, 0xFFFF),
                    URLEncoder.encode(getOption("database"), UTF_8)),
            properties);
    try (java.sql.Statement statement = connection.createStatement()) {
      // The driver sets the zone of the JVM, which can differ between the nodes.
      statement.execute("SET TimeZone = 'UTC'");
      connection.setAutoCommit(false);
      return connection;
    } catch (SQLException failure) {
      connection.close();
      throw failure;
    }
  }

  /** Closes {@code connection}, also while another thread waits for it. Does not block. */
  public static void abortConnection(Connection connection) {
    try {
      connection.abort(Thread::startVirtualThread);
    } catch (SQLException _) {
      // The driver throws only for a missing executor or permission.
    }
  }

  public QueryException createRedefinitionError(String relationSql) {
    return new QueryException(
        SqlState.SERIALIZATION_FAILURE,
        "the definition of %s in catalog \"%s\" changed during the statement; repeat it"
            .formatted(relationSql, catalogName));
  }

  /** Keeps the SQLSTATE of an error in the data. The others are no fault of this statement. */
  public QueryException translateFailure(SQLException failure) {
    String code = String.valueOf(failure.getSQLState());
    SqlState state =
        Stream.of(SqlState.values())
            .filter(candidate -> candidate.getCode().equals(code) && code.matches("2[23]...|40001"))
            .findFirst()
            .orElse(
                code.startsWith("08") || code.startsWith("57P")
                    ? SqlState.IO_ERROR
                    : SqlState.SYSTEM_ERROR);
    return new QueryException(
        state,
        "catalog \"%s\" failed with SQLSTATE %s: %s"
            .formatted(catalogName, code, failure.getMessage()),
        failure);
  }
}
