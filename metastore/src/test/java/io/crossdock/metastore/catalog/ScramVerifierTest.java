package io.crossdock.metastore.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.Base64;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScramVerifierTest {
  private static String encodeZeros(int length) {
    return Base64.getEncoder().encodeToString(new byte[length]);
  }

  private static ScramVerifier parseVerifier(String template) {
    return ScramVerifier.fromPasswordOrText(template.replace("KEY", encodeZeros(32)));
  }

  @ParameterizedTest
  @ValueSource(ints = {12, 16, 32})
  void acceptsSaltOfAnyLength(int length) {
    ScramVerifier verifier =
        parseVerifier("SCRAM-SHA-256$100000:" + encodeZeros(length) + "$KEY:KEY");
    assertThat(verifier.salt()).isEqualTo(new byte[length]);
    assertThat(verifier.iterationCount()).isEqualTo(100_000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SCRAM-SHA-256$100001:AAAA$KEY:KEY",
        "SCRAM-SHA-256$99999999999:AAAA$KEY:KEY",
        "SCRAM-SHA-256$0:AAAA$KEY:KEY",
        "SCRAM-SHA-256$4096:$KEY:KEY",
        "SCRAM-SHA-256$4096:AAAAA$KEY:KEY",
        "SCRAM-SHA-256$4096:AAAA$KEY:AAAA",
        "\u00ad"
      })
  void refusesUnusableText(String template) {
    assertThatThrownBy(() -> parseVerifier(template))
        .isInstanceOfSatisfying(
            QueryException.class,
            error -> assertThat(error.getSqlState()).isEqualTo(SqlState.INVALID_PARAMETER_VALUE));
  }
}
