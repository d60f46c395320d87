package io.crossdock.cli.shell;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConnectionSettingsTest {
  /** No case opens a connection. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          PGHOST; master.invalid; ; true
          PGHOST; 127.0.0.1,192.0.2.1; ; true
          PGHOST; 127.0.0.1,localhost,[::1]; ; false
          PGHOST; master.invalid; require; false
          CROSSDOCK_JDBC_URL; jdbc:postgresql://master.invalid/crossdock; ; true
          CROSSDOCK_JDBC_URL; jdbc:postgresql://master.invalid/crossdock?sslmode=prefer; ; false
          CROSSDOCK_JDBC_URL; jdbc:postgresql://127.0.0.2:5432/crossdock; ; false
          """)
  void verifiesAServerBeyondLoopbackUnlessAModeIsSet(
      String variable, String value, @Nullable String sslMode, boolean expected) {
    Map<String, String> variables = new HashMap<>(Map.of(variable, value));
    if (sslMode != null) {
      variables.put("PGSSLMODE", sslMode);
    }
    assertThat(ConnectionSettings.fromVariables(variables).needsVerification()).isEqualTo(expected);
  }
}
