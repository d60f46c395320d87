package io.crossdock.master.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.catalog.Role;
import io.crossdock.plan.SecretCipher;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Bearer tokens that every master accepts without storing them. The signature covers the role's id
 * and password, so a change of either revokes its tokens. The token of a directory user contains
 * its encrypted credentials, which each request verifies again.
 */
public final class AccessTokens {
  public static final Duration LIFETIME = Duration.ofHours(1);

  /** The user, the expiry, the optional credentials and the signature. */
  private static final Pattern TOKEN =
      Pattern.compile(
          "(((?:[0-9a-f]{2}){1,1024}+)\\.(\\d{1,12})\\.(?:([A-Za-z0-9+/=]++)\\.)?)[0-9a-f]+");

  /** Credentials are padded to a multiple of this length, which hides their own. */
  private static final int PADDING_LENGTH = 128;

  /** The content of a valid token. {@code credentials} is null unless a directory verifies them. */
  public record Claims(String userName, @Nullable String credentials) {}

  private final HashFunction signer;
  private final SecretCipher cipher;
  private final Supplier<? extends MetadataView> metadataReader;

  AccessTokens(String nodeSecret, Supplier<? extends MetadataView> metadataReader) {
    String key = "access token " + nodeSecret;
    signer = Hashing.hmacSha256(key.getBytes(UTF_8));
    cipher = new SecretCipher(key);
    this.metadataReader = metadataReader;
  }

  /** Returns a token for an authenticated user; empty if that role cannot log in. */
  public Optional<String> issueToken(Claims claims, Instant now) {
    String payload =
        HexFormat.of().formatHex(claims.userName().getBytes(UTF_8))
            + "."
            + now.plus(LIFETIME).getEpochSecond()
            + ".";
    String credentials = claims.credentials();
    if (credentials != null) {
      payload +=
          cipher.encryptValue(
                  credentials + " ".repeat(Math.floorMod(-credentials.length(), PADDING_LENGTH)))
              + ".";
    }
    return signToken(claims.userName(), payload);
  }

  public Optional<Claims> findClaims(String token, Instant now) {
    Matcher parts = TOKEN.matcher(token);
    if (!parts.matches() || Long.parseLong(parts.group(3)) <= now.getEpochSecond()) {
      return Optional.empty();
    }
    String userName = new String(HexFormat.of().parseHex(parts.group(2)), UTF_8);
    // A directory user got such a token from an earlier release, and can have left the directory.
    if (parts.group(4) == null && !hasPassword(userName)) {
      return Optional.empty();
    }
    return signToken(userName, parts.group(1))
        .filter(expected -> MessageDigest.isEqual(expected.getBytes(UTF_8), token.getBytes(UTF_8)))
        .map(_ ->
            new Claims(
                userName,
                parts.group(4) == null
                    ? null
                    : cipher.decryptValue(parts.group(4)).stripTrailing()));
  }

  private boolean hasPassword(String userName) {
    return metadataReader.get().get(Role.KEYSPACE, userName).map(Role::verifier).isPresent();
  }

  private Optional<String> signToken(String userName, String payload) {
    return metadataReader
        .get()
        .get(Role.KEYSPACE, userName)
        .filter(Role::canLogin)
        .map(role ->
            payload
                + signer
                    .newHasher()
                    .putString(payload + role.id(), UTF_8)
                    .putBytes(role.verifier() == null ? new byte[0] : role.verifier().serverKey())
                    .hash());
  }
}
