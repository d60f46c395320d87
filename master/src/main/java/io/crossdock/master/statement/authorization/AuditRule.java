package io.crossdock.master.statement.authorization;

import io.crossdock.sql.Redaction;

/**
 * How the audit log records a statement. A denied statement is recorded with any {@code timing}.
 *
 * @param failureRedaction for a failed statement, which can have a password where none belongs
 * @param mayHaveRowValues false if the statement's numbers are settings, type parameters or session
 *     ids. No erasure changes the audit log
 */
public record AuditRule(
    Timing timing, Redaction redaction, Redaction failureRedaction, boolean mayHaveRowValues) {
  /** When a statement that succeeds is recorded. */
  public enum Timing {
    NEVER,
    /** The statement's effect does not depend on its transaction. */
    IMMEDIATELY,
    AT_COMMIT
  }

  public static final AuditRule NEVER = of(Timing.NEVER);
  public static final AuditRule IMMEDIATELY = of(Timing.IMMEDIATELY);
  public static final AuditRule AT_COMMIT = of(Timing.AT_COMMIT);

  /** For a definition whose numbers are no row values. */
  public static final AuditRule WITH_NUMBERS = AT_COMMIT.keepNumbers();

  /** For a definition with options, of which the secret ones are redacted. */
  public static final AuditRule WITH_OPTIONS =
      AT_COMMIT.withRedaction(Redaction.OPTION_VALUES).redactFailures();

  private static AuditRule of(Timing timing) {
    return new AuditRule(timing, Redaction.STRINGS, Redaction.STRINGS, true);
  }

  public AuditRule keepNumbers() {
    return new AuditRule(timing, redaction, failureRedaction, false);
  }

  public AuditRule withRedaction(Redaction newRedaction) {
    return new AuditRule(timing, newRedaction, newRedaction, mayHaveRowValues);
  }

  /** For a statement with options: after a failure, none of its values is recorded. */
  public AuditRule redactFailures() {
    return new AuditRule(timing, redaction, Redaction.ALL_VALUES, mayHaveRowValues);
  }
}
