package io.crossdock.cli.shell;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import java.util.Properties;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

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
    return DriverManager.getConnection(jdbcUrl, properties);
  }

  @Override
  public String toString() {
    return "ConnectionSettings[redacted]";
  }
}
