package io.crossdock.metastore.catalog;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.StringPreparation;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What a server stores of a password for SCRAM-SHA-256 (RFC 5802). */
public record ScramVerifier(byte[] salt, int iterationCount, byte[] storedKey, byte[] serverKey) {
  /** Every HTTP request computes the iterations before it is authenticated. */
  public static final int MAX_ITERATION_COUNT = 100_000;

  private static final int ITERATION_COUNT = 4096;
  private static final SecureRandom RANDOM = new SecureRandom();

  private static final Pattern STORED_FORM =
      Pattern.compile(
          "SCRAM-SHA-256\\$([1-9]\\d{0,6}):((?:[A-Za-z0-9+/]{4}){0,255}[A-Za-z0-9+/]{2}(?:==|[A-Za-z0-9+/][A-Za-z0-9+/=]))\\$([A-Za-z0-9+/]{43}=):([A-Za-z0-9+/]{43}=)");

  /**
   * Accepts a password, or a verifier in PostgreSQL's text form, as psql's password command sends.
   */
  public static ScramVerifier fromPasswordOrText(String text) {
    if (text.matches("md5[0-9a-f]{32}")) {
      throw QueryException.createUnsupported("MD5 passwords");
    }
    if (!text.startsWith("SCRAM-SHA-256$")) {
      try {
        return fromPassword(text);
      } catch (IllegalArgumentException e) {
        throw new QueryException(
            SqlState.INVALID_PARAMETER_VALUE,
            "the password is empty after SASLprep normalization",
            e);
      }
    }
    Matcher parts = STORED_FORM.matcher(text);
    if (!parts.matches() || Integer.parseInt(parts.group(1)) > MAX_ITERATION_COUNT) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "a password that starts with SCRAM-SHA-256$ must be a valid verifier with at most %d iterations"
              .formatted(MAX_ITERATION_COUNT));
    }
    Base64.Decoder decoder = Base64.getDecoder();
    return new ScramVerifier(
        decoder.decode(parts.group(2)),
        Integer.parseInt(parts.group(1)),
        decoder.decode(parts.group(3)),
        decoder.decode(parts.group(4)));
  }

  /** Derives a verifier with a new random salt. */
  public static ScramVerifier fromPassword(String password) {
    ScramMechanism mechanism = ScramMechanism.SCRAM_SHA_256;
    byte[] salt = ScramFunctions.salt(16, RANDOM);
    byte[] saltedPassword =
        ScramFunctions.saltedPassword(
            mechanism,
            StringPreparation.POSTGRESQL_PREPARATION,
            password.toCharArray(),
            salt,
            ITERATION_COUNT);
    return new ScramVerifier(
        salt,
        ITERATION_COUNT,
        ScramFunctions.storedKey(mechanism, ScramFunctions.clientKey(mechanism, saltedPassword)),
        ScramFunctions.serverKey(mechanism, saltedPassword));
  }
}
