package io.crossdock.faulttests.promises;

import io.crossdock.faulttests.promises.Operation.Failure;
import java.util.Optional;

/** A statement of an unprivileged role whose outcome depends on the last {@link CatalogStep}. */
enum CatalogProbe {
  /** Reads the table, in a session that stays open until a statement fails. */
  TABLE,
  /** Logs in as the user, with a new connection each time. */
  FIRST_PASSWORD,
  /** Logs in as the user, and keeps the session until a statement fails. */
  SECOND_PASSWORD;

  static final String DENIED = "denied";
  static final String UNDEFINED = "undefined";

  /** Returns empty if {@code probe} failed with an error that does not depend on the catalog. */
  static Optional<String> findOutcome(Operation probe) {
    Failure failure = probe.failure();
    if (failure == null) {
      return Optional.of(String.join(",", probe.rows()));
    }
    return switch (failure.sqlState()) {
      case "42501", "28P01" -> Optional.of(DENIED);
      case "42P01" -> Optional.of(UNDEFINED);
      default -> Optional.empty();
    };
  }
}
