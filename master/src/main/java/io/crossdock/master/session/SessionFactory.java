package io.crossdock.master.session;

import io.crossdock.master.catalog.ExternalCatalog;
import io.crossdock.master.history.AuditEvent;
import io.crossdock.metastore.catalog.ScramVerifier;
import io.crossdock.sql.QualifiedName;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The entry point of a client protocol. Thread-safe. Methods block and throw QueryException. */
public interface SessionFactory {
  /** The name of the cluster's only database. */
  String DATABASE_NAME = QualifiedName.DATABASE_NAME;

  /** Returns the verifier of a role that exists, may log in and has a password. */
  Optional<ScramVerifier> findScramVerifier(String userName);

  /** Returns the directory that verifies the password of a role, instead of its verifier. */
  default Optional<LdapDirectory> findDirectory(String userName) {
    return Optional.empty();
  }

  /**
   * Opens a session for an authenticated user.
   *
   * @param verifier what the client was authenticated with, or null for the directory; 28P01 if the
   *     role no longer has it
   * @param startupParameters settings from the startup message, such as {@code application_name};
   *     {@code user} and {@code database} may be among them
   */
  Session openSession(
      String userName, @Nullable ScramVerifier verifier, Map<String, String> startupParameters);

  /** Adds a login to the audit log; {@code failure} is null for a success. Does not block. */
  void recordLogin(
      AuditEvent.Kind kind, String userName, String clientAddress, @Nullable SqlState failure);

  /** Returns the catalog for other engines, which the caller closes. */
  ExternalCatalog openExternalCatalog(Duration leaseDuration);
}
