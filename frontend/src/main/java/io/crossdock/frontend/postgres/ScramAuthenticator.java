package io.crossdock.frontend.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import io.crossdock.master.session.LdapDirectory;
import io.crossdock.master.session.SessionFactory;
import io.crossdock.metastore.catalog.ScramVerifier;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The server side of SCRAM-SHA-256 (RFC 5802 and 7677), without channel binding. Thread-safe. */
final class ScramAuthenticator {
  private static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int AUTHENTICATION_CLEARTEXT = 3;
  private static final int AUTHENTICATION_SASL = 10;
  private static final int AUTHENTICATION_SASL_CONTINUE = 11;
  private static final int AUTHENTICATION_SASL_FINAL = 12;
  private static final int NONCE_LENGTH = 24;

  /** Groups: the GS2 header, the bare message and the client's nonce. */
  private static final Pattern CLIENT_FIRST_PATTERN =
      Pattern.compile("([ny],,)(n=[^,]*,r=([^,]+)(?:,.*)?)");

  /** Groups: the message without the proof, the channel binding, the nonce and the proof. */
  private static final Pattern CLIENT_FINAL_PATTERN =
      Pattern.compile("(c=([^,]+),r=([^,]+)(?:,.*)?),p=([A-Za-z0-9+/]{43}=)");

  private final SessionFactory sessionFactory;
  private final ScramVerifier decoyVerifier =
      ScramVerifier.fromPassword(ScramFunctions.nonce(NONCE_LENGTH, RANDOM));

  ScramAuthenticator(SessionFactory sessionFactory) {
    this.sessionFactory = sessionFactory;
  }

  /**
   * Runs the exchange up to, but without, AuthenticationOk, and returns the verifier that it used,
   * or null for a user of the LDAP directory. Throws 28P01 for a wrong password.
   */
  @Nullable ScramVerifier authenticateUser(
      String userName, MessageReader reader, MessageWriter writer) throws IOException {
    LdapDirectory directory = sessionFactory.findDirectory(userName).orElse(null);
    if (directory != null) {
      writer.beginMessage('R').putInt(AUTHENTICATION_CLEARTEXT).endMessage();
      writer.flush();
      if (!directory.acceptsPassword(userName, readResponse(reader).readString())) {
        throw createRefusal(userName);
      }
      return null;
    }
    writer
        .beginMessage('R')
        .putInt(AUTHENTICATION_SASL)
        .putString(MECHANISM.getName())
        .putByte(0)
        .endMessage();
    writer.flush();
    Message initialResponse = readResponse(reader);
    if (!initialResponse.readString().equals(MECHANISM.getName())) {
      throw new QueryException(
          SqlState.PROTOCOL_VIOLATION, "the SASL mechanism must be " + MECHANISM.getName());
    }
    Matcher clientFirst =
        matchMessage(CLIENT_FIRST_PATTERN, initialResponse.readBytes(initialResponse.readInt()));

    ScramVerifier verifier =
        sessionFactory.findScramVerifier(userName).orElseGet(() -> createDecoyVerifier(userName));
    String nonce = clientFirst.group(3) + ScramFunctions.nonce(NONCE_LENGTH, RANDOM);
    String serverFirst =
        "r=" + nonce + ",s=" + encodeBase64(verifier.salt()) + ",i=" + verifier.iterationCount();
    writer
        .beginMessage('R')
        .putInt(AUTHENTICATION_SASL_CONTINUE)
        .putBytes(serverFirst.getBytes(UTF_8))
        .endMessage();
    writer.flush();

    Matcher clientFinal =
        matchMessage(CLIENT_FINAL_PATTERN, readResponse(reader).readRemainingBytes());
    String authMessage = String.join(",", clientFirst.group(2), serverFirst, clientFinal.group(1));
    byte[] proof = Base64.getDecoder().decode(clientFinal.group(4));
    if (!clientFinal.group(2).equals(encodeBase64(clientFirst.group(1).getBytes(UTF_8)))
        || !clientFinal.group(3).equals(nonce)
        || !ScramFunctions.verifyClientProof(MECHANISM, proof, verifier.storedKey(), authMessage)) {
      throw createRefusal(userName);
    }
    String serverFinal =
        "v="
            + encodeBase64(
                ScramFunctions.serverSignature(MECHANISM, verifier.serverKey(), authMessage));
    writer
        .beginMessage('R')
        .putInt(AUTHENTICATION_SASL_FINAL)
        .putBytes(serverFinal.getBytes(UTF_8))
        .endMessage();
    return verifier;
  }

  /** An unknown user gets a stable salt and fails at the proof, as a wrong password does. */
  private ScramVerifier createDecoyVerifier(String userName) {
    byte[] digest =
        ScramFunctions.hmac(MECHANISM, decoyVerifier.serverKey(), userName.getBytes(UTF_8));
    return new ScramVerifier(
        Arrays.copyOf(digest, decoyVerifier.salt().length),
        decoyVerifier.iterationCount(),
        decoyVerifier.storedKey(),
        decoyVerifier.serverKey());
  }

  private static Message readResponse(MessageReader reader) throws IOException {
    Message message = reader.readMessage(MessageReader.MAX_LOGIN_MESSAGE_BYTES);
    if (message.getType() != 'p') {
      throw new QueryException(
          SqlState.PROTOCOL_VIOLATION,
          "expected a SASL response, got message type " + (int) message.getType());
    }
    return message;
  }

  private static Matcher matchMessage(Pattern pattern, byte[] message) {
    Matcher matcher = pattern.matcher(Message.decodeText(message));
    if (!matcher.matches()) {
      throw new QueryException(SqlState.PROTOCOL_VIOLATION, "malformed SCRAM message");
    }
    return matcher;
  }

  private static String encodeBase64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }

  private static QueryException createRefusal(String userName) {
    return new QueryException(
        SqlState.INVALID_PASSWORD, "password authentication failed for user \"" + userName + "\"");
  }
}
