package io.crossdock.cli.shell;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.net.InetAddresses;
import io.crossdock.cli.command.CommandException;
import io.crossdock.master.session.SessionFactory;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.postgresql.Driver;
import org.postgresql.ssl.DefaultJavaSSLFactory;

/**
 * Where and as whom the shell connects, from the variables that libpq and {@code cluster env} use.
 */
record ConnectionSettings(String jdbcUrl, Map<String, String> driverProperties) {
  private static final Map<String, String> PROPERTY_NAMES_BY_VARIABLE =
      Map.of(
          "PGUSER", "user",
          "PGPASSWORD", "password",
          "PGSSLMODE", "sslmode",
          "PGSSLROOTCERT", "sslrootcert");
  private static final Pattern SSL_PARAMETER = Pattern.compile("[?&]ssl(=(?i:true)?)?(&|$)");

  static ConnectionSettings fromVariables(Map<String, String> variables) {
    Map<String, String> driverProperties = new HashMap<>();
    driverProperties.put("user", System.getProperty("user.name"));
    PROPERTY_NAMES_BY_VARIABLE.forEach((variable, propertyName) -> {
      if (variables.containsKey(variable)) {
        driverProperties.put(propertyName, variables.get(variable));
      }
    });
    // With an authority's file, the mode require verifies the certificate in libpq, but not in
    // pgjdbc.
    String authorityFile = variables.get("PGSSLROOTCERT");
    if (authorityFile != null && Files.isRegularFile(Path.of(authorityFile))) {
      driverProperties.replace("sslmode", "require", "verify-ca");
    }
    String hostList = variables.get("PGHOST");
    if (hostList == null) {
      String jdbcUrl = variables.get("CROSSDOCK_JDBC_URL");
      if (jdbcUrl == null) {
        throw new CommandException(
            "no cluster is given: pass --directory, or set PGHOST or CROSSDOCK_JDBC_URL");
      }
      // The URL's parameters override properties, except that any sslmode overrides ssl=true.
      if (SSL_PARAMETER.matcher(jdbcUrl).find()) {
        driverProperties.remove("sslmode");
      }
      return new ConnectionSettings(jdbcUrl, driverProperties);
    }
    String[] hosts = hostList.split(",");
    String[] ports = variables.getOrDefault("PGPORT", "5432").split(",");
    if (ports.length != 1 && ports.length != hosts.length) {
      throw new CommandException(
          "PGPORT has %d ports for %d hosts in PGHOST".formatted(ports.length, hosts.length));
    }
    String addresses =
        IntStream.range(0, hosts.length)
            .mapToObj(index -> hosts[index] + ":" + ports[ports.length == 1 ? 0 : index])
            .collect(Collectors.joining(","));
    String database = variables.getOrDefault("PGDATABASE", SessionFactory.DATABASE_NAME);
    return new ConnectionSettings(
        "jdbc:postgresql://" + addresses + "/" + URLEncoder.encode(database, UTF_8),
        driverProperties);
  }

  Connection openConnection() throws SQLException {
    Properties properties = new Properties();
    properties.putAll(driverProperties);
    properties.setProperty("ApplicationName", "crossdock sql");
    properties.setProperty("preferQueryMode", "extendedForPrepared");
    properties.setProperty("tcpKeepAlive", "true");
    properties.setProperty("socketFactory", KeepAliveSocketFactory.class.getName());
    if (!needsVerification()) {
      return DriverManager.getConnection(jdbcUrl, properties);
    }
    properties.setProperty("sslmode", "verify-full");
    if (!parseUrl().containsKey("sslrootcert")
        && !Files.exists(Path.of(System.getProperty("user.home"), ".postgresql", "root.crt"))) {
      properties.setProperty("sslfactory", DefaultJavaSSLFactory.class.getName());
    }
    try {
      return DriverManager.getConnection(jdbcUrl, properties);
    } catch (SQLException e) {
      if (!Ascii.toUpperCase(String.valueOf(e.getMessage())).matches("(?s).*(SSL|HOSTNAME).*")) {
        throw e;
      }
      throw new SQLException(
          "%s (beyond loopback, PGSSLMODE defaults to verify-full; set PGSSLROOTCERT to the authority's file, or PGSSLMODE=prefer to send the password to an unverified server)"
              .formatted(e.getMessage()),
          e.getSQLState(),
          e);
    }
  }

  /** Returns true if no TLS mode is set, and the password would leave this machine. */
  boolean needsVerification() {
    Properties settings = parseUrl();
    return !settings.containsKey("sslmode")
        && !settings.containsKey("ssl")
        && !Splitter.on(',')
            .splitToStream(settings.getProperty("PGHOST", "localhost"))
            .allMatch(ConnectionSettings::isLoopback);
  }

  /** Returns the properties with those of the URL, or none if the driver will reject the URL. */
  private Properties parseUrl() {
    Properties properties = new Properties();
    properties.putAll(driverProperties);
    return Objects.requireNonNullElse(Driver.parseURL(jdbcUrl, properties), new Properties());
  }

  /** A name other than localhost is not resolved, because its answer is not authenticated. */
  private static boolean isLoopback(String host) {
    String address = CharMatcher.anyOf("[]").trimFrom(host);
    return host.equalsIgnoreCase("localhost")
        || (InetAddresses.isInetAddress(address)
            && InetAddresses.forString(address).isLoopbackAddress());
  }

  @Override
  public String toString() {
    return "ConnectionSettings[redacted]";
  }
}
