package io.crossdock.master.session;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.StringPreparation;
import java.security.SecureRandom;

/** What a server stores of a password for SCRAM-SHA-256 (RFC 5802). */
public record ScramVerifier(byte[] salt, int iterationCount, byte[] storedKey, byte[] serverKey) {
  private static final int ITERATION_COUNT = 4096;
  private static final SecureRandom RANDOM = new SecureRandom();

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
