package io.crossdock.metadata;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits the cleanup of a session, which nothing else repeats while its master is registered. */
public final class BackgroundUpdates {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackgroundUpdates.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private BackgroundUpdates() {}

  /**
   * Commits {@code updates} in order on another thread, and repeats each until a quorum confirms
   * it. They must be idempotent.
   */
  public static void startUpdates(MetadataLog log, List<Consumer<MetadataTransaction>> updates) {
    if (updates.isEmpty()) {
      return;
    }
    Thread.startVirtualThread(() -> {
      for (Consumer<MetadataTransaction> update : updates) {
        while (!tryUpdate(log, update)) {
          Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
        }
      }
    });
  }

  /** Returns false if the update is to be repeated. */
  private static boolean tryUpdate(MetadataLog log, Consumer<MetadataTransaction> update) {
    try {
      log.update(update);
    } catch (QueryException e) {
      if (e.getSqlState() == SqlState.CANNOT_CONNECT_NOW
          || e.getSqlState() == SqlState.STATEMENT_COMPLETION_UNKNOWN) {
        return false;
      }
      LOGGER.warn("The cleanup of a session failed", e);
    }
    return true;
  }
}
