package io.crossdock.master.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.catalog.Role;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Bearer tokens that every master accepts without storing them. The signature covers the role's id
 * and password, so a change of either revokes its tokens.
 */
public final class AccessTokens {
  public static final Duration LIFETIME = Duration.ofHours(1);

  private static final Pattern TOKEN =
      Pattern.compile("((?:[0-9a-f]{2}){1,1024}+)\\.(\\d{1,12})\\.[0-9a-f]+");

  private final HashFunction signer;
  private final Supplier<? extends MetadataView> metadataReader;

  AccessTokens(String nodeSecret, Supplier<? extends MetadataView> metadataReader) {
    signer = Hashing.hmacSha256(("access token " + nodeSecret).getBytes(UTF_8));
    this.metadataReader = metadataReader;
  }

  /**
   * Returns a token for the authenticated user {@code userName}; empty if that role cannot log in.
   */
  public Optional<String> issueToken(String userName, Instant now) {
    return signToken(userName, now.plus(LIFETIME).getEpochSecond());
  }

  /** Returns the user of a valid token. */
  public Optional<String> findUserName(String token, Instant now) {
    Matcher parts = TOKEN.matcher(token);
    if (!parts.matches() || Long.parseLong(parts.group(2)) <= now.getEpochSecond()) {
      return Optional.empty();
    }
    String userName = new String(HexFormat.of().parseHex(parts.group(1)), UTF_8);
    return signToken(userName, Long.parseLong(parts.group(2)))
        .filter(expected -> MessageDigest.isEqual(expected.getBytes(UTF_8), token.getBytes(UTF_8)))
        .map(_ -> userName);
  }

  private Optional<String> signToken(String userName, long expirySeconds) {
    String claims = HexFormat.of().formatHex(userName.getBytes(UTF_8)) + "." + expirySeconds + ".";
    return metadataReader
        .get()
        .get(Role.KEYSPACE, userName)
        .filter(Role::canLogin)
        .map(role ->
            claims
                + signer
                    .newHasher()
                    .putString(claims + role.id(), UTF_8)
                    .putBytes(role.verifier() == null ? new byte[0] : role.verifier().serverKey())
                    .hash());
  }
}
