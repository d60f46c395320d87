package io.crossdock.master.history;

import io.crossdock.metadata.Keyspace;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * One row of {@code system.audit_log}. It has no error message, because that can quote a value.
 *
 * @param sql null for a login
 * @param sqlState null after a success
 */
public record AuditEvent(
    Instant occurredAt,
    Kind kind,
    String userName,
    @Nullable String clientAddress,
    String masterName,
    @Nullable String sql,
    Outcome outcome,
    @Nullable String sqlState) {
  /** The events that a commit has logged, until a master has written them to the warehouse. */
  static final Keyspace<AuditEvent> KEYSPACE = new Keyspace<>("audit_events", AuditEvent.class);

  /** What the client did. */
  public enum Kind {
    LOGIN,
    HTTP_LOGIN,
    STATEMENT
  }

  /** A statement succeeds when its transaction commits. */
  public enum Outcome {
    SUCCEEDED,
    FAILED,
    UNKNOWN
  }
}
