package io.crossdock.frontend.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crossdock.master.catalog.AccessTokens;
import io.crossdock.master.session.SessionFactory;
import java.time.Instant;
import java.util.Base64;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates requests to the REST catalog, by HTTP Basic or by OAuth 2's client credentials
 * grant (RFC 6749, section 4.4).
 */
final class CatalogLogin {
  private static final String BEARER_PREFIX = "Bearer ";

  /**
   * Iceberg's Java client renews a token by an exchange. That needs the password too, which LDAP
   * may have revoked.
   */
  private static final Set<String> GRANT_TYPES =
      Set.of("client_credentials", "urn:ietf:params:oauth:grant-type:token-exchange");

  private final SessionFactory sessionFactory;
  private final AccessTokens tokens;

  CatalogLogin(SessionFactory sessionFactory, AccessTokens tokens) {
    this.sessionFactory = sessionFactory;
    this.tokens = tokens;
  }

  /** Returns the user whom the header {@code authorization} authenticates. */
  Optional<String> findUserName(String clientAddress, @Nullable String authorization) {
    return authorization != null
            && authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
        ? tokens
            .findClaims(authorization.substring(BEARER_PREFIX.length()), Instant.now())
            .filter(claims ->
                claims.credentials() == null
                    ? !needsCredentials(claims.userName())
                    : needsCredentials(claims.userName())
                        && verifyPassword(clientAddress, claims.credentials()).isPresent())
            .map(AccessTokens.Claims::userName)
        : verifyPassword(clientAddress, authorization);
  }

  /** A directory does not report a change of a password, so each request binds again. */
  private boolean needsCredentials(String userName) {
    return sessionFactory.findDirectory(userName).isPresent();
  }

  private Optional<String> verifyPassword(String clientAddress, @Nullable String authorization) {
    return SessionClient.logIn(sessionFactory, clientAddress, authorization)
        .map(SessionClient::getUserName);
  }

  /**
   * Answers a request to the token endpoint. The client id and secret are a SQL user and its
   * password.
   */
  Reply issueToken(String clientAddress, @Nullable String authorization, String form) {
    try {
      if (QueryParameters.findFormValue(form, "grant_type")
          .filter(GRANT_TYPES::contains)
          .isEmpty()) {
        return createError(400, "unsupported_grant_type", "grant_type must be client_credentials");
      }
      String clientId = QueryParameters.findFormValue(form, "client_id").orElse("");
      String credentials =
          QueryParameters.findFormValue(form, "client_secret")
              .map(secret ->
                  "Basic "
                      + Base64.getEncoder()
                          .encodeToString((clientId + ":" + secret).getBytes(UTF_8)))
              .orElse(authorization);
      return verifyPassword(clientAddress, credentials)
          .flatMap(userName ->
              tokens.issueToken(
                  new AccessTokens.Claims(
                      userName, needsCredentials(userName) ? credentials : null),
                  Instant.now()))
          .map(token ->
              Reply.ofJson(
                  200,
                  Map.of(
                      "access_token",
                      token,
                      "token_type",
                      "bearer",
                      "expires_in",
                      AccessTokens.LIFETIME.toSeconds(),
                      "issued_token_type",
                      "urn:ietf:params:oauth:token-type:access_token")))
          .orElseGet(() ->
              createError(
                  401,
                  "invalid_client",
                  "client_id and client_secret must be the name and password of a SQL user"));
    } catch (IllegalArgumentException _) {
      return createError(400, "invalid_request", "the body is not a URL-encoded form");
    }
  }

  private static Reply createError(int status, String code, String description) {
    return Reply.ofJson(status, Map.of("error", code, "error_description", description));
  }
}
