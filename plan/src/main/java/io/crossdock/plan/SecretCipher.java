package io.crossdock.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import javax.crypto.Cipher;
import javax.crypto.KDF;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.HKDFParameterSpec;

/**
 * Encrypts the values of secrets with AES-256-GCM, under a key that is derived from the node
 * secret. The log, plans and messages hold only ciphertext. Thread-safe.
 */
public final class SecretCipher {
  /** The options of a source whose values are encrypted. */
  public static final List<String> SECRET_OPTIONS =
      List.of(
          "sasl_password",
          SourceEncoding.REGISTRY_PASSWORD,
          "properties.ssl.key.password",
          "properties.ssl.keystore.key");

  private static final byte FORMAT_VERSION = 1;
  private static final int KEY_BYTES = 32;
  private static final int NONCE_BYTES = 12;
  private static final int HEADER_BYTES = 1 + NONCE_BYTES;
  private static final int TAG_BITS = 128;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final String nodeSecret;

  public SecretCipher(String nodeSecret) {
    this.nodeSecret = nodeSecret;
  }

  /** Returns the format version, a nonce and the ciphertext, in Base64. */
  public String encryptValue(String value) {
    byte[] header = new byte[HEADER_BYTES];
    RANDOM.nextBytes(header);
    header[0] = FORMAT_VERSION;
    try {
      byte[] ciphertext = createCipher(Cipher.ENCRYPT_MODE, header).doFinal(value.getBytes(UTF_8));
      return Base64.getEncoder()
          .encodeToString(
              ByteBuffer.allocate(HEADER_BYTES + ciphertext.length)
                  .put(header)
                  .put(ciphertext)
                  .array());
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException("the JDK provides no AES-GCM with HKDF", failure);
    }
  }

  /**
   * Returns {@code source} with plaintext options, which only a Kafka or registry client may
   * receive.
   */
  public SourceDefinition decryptOptions(SourceDefinition source) {
    Map<String, String> options = new LinkedHashMap<>(source.options());
    for (String optionName : SECRET_OPTIONS) {
      options.computeIfPresent(
          optionName, (_, value) -> decryptOption(source.name(), optionName, value));
    }
    return source.withOptions(options);
  }

  public boolean canDecrypt(String encryptedValue) {
    try {
      decryptValue(encryptedValue);
      return true;
    } catch (QueryException _) {
      return false;
    }
  }

  /** Requires a value that this node secret has encrypted. */
  public String decryptValue(String encryptedValue) {
    return decryptOption("", "", encryptedValue);
  }

  private String decryptOption(String sourceName, String optionName, String encryptedValue) {
    byte[] bytes = Base64.getDecoder().decode(encryptedValue);
    try {
      return new String(
          createCipher(Cipher.DECRYPT_MODE, bytes)
              .doFinal(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES),
          UTF_8);
    } catch (GeneralSecurityException failure) {
      // As with a password that Kafka rejects, streams retry until the secret is set.
      throw new QueryException(
          SqlState.SYSTEM_ERROR,
          "option \"%s\" of source \"%s\" was encrypted under another node secret; set it again with ALTER SECRET"
              .formatted(optionName, sourceName),
          failure);
    }
  }

  private Cipher createCipher(int mode, byte[] header) throws GeneralSecurityException {
    SecretKey key =
        KDF.getInstance("HKDF-SHA256")
            .deriveKey(
                "AES",
                HKDFParameterSpec.ofExtract()
                    .addIKM(nodeSecret.getBytes(UTF_8))
                    .thenExpand("crossdock secret values".getBytes(UTF_8), KEY_BYTES));
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(mode, key, new GCMParameterSpec(TAG_BITS, header, 1, NONCE_BYTES));
    cipher.updateAAD(header, 0, 1);
    return cipher;
  }
}
