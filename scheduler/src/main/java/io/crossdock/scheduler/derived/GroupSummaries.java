package io.crossdock.scheduler.derived;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.crossdock.protocol.derived.GroupSummary;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The {@link GroupSummary}s in a master's memory. Thread-safe. */
public final class GroupSummaries {
  private static final Duration TIMEOUT = Duration.ofHours(25);
  private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 64;
  private static final int MIN_SUMMARY_BYTES = 1024;

  /** Each master summarizes a table with more files by itself. */
  private static final int MAX_SENT_FILE_COUNT = 250_000;

  /** A plan that succeeds adds 1 to the credit of its kind, and one that fails subtracts 1. */
  private static final int INITIAL_CREDIT = 3;

  private static final int MAX_CREDIT = 8;
  private static final int MAX_CREDIT_COUNT = 10_000;

  /** A kind of plan without credit is tried again after this time. */
  private static final Duration CREDIT_TIMEOUT = Duration.ofMinutes(30);

  /** The plans that use a summary, with or without its bound. */
  public record PlanKind(GroupSummary.Key key, boolean usesBound) {}

  private final Supplier<List<Connection>> peers;
  private final Set<GroupSummary.Key> lockedKeys = ConcurrentHashMap.newKeySet();
  private final Cache<GroupSummary.Key, GroupSummary> summaries =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_BYTES)
          .<GroupSummary.Key, GroupSummary>weigher((_, summary) ->
              MIN_SUMMARY_BYTES
                  + Long.BYTES * (summary.fileHashes().length + 2 * summary.rowShares().length))
          .expireAfterAccess(TIMEOUT)
          .build();
  private final Cache<PlanKind, Integer> credits =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MAX_CREDIT_COUNT)
          .expireAfterWrite(CREDIT_TIMEOUT)
          .build();

  GroupSummaries(Transport transport, Supplier<List<Connection>> peers) {
    this.peers = peers;
    transport.registerHandler(
        GroupSummary.class, (summary, _) -> summaries.put(summary.key(), summary));
  }

  public @Nullable GroupSummary findSummary(GroupSummary.Key key) {
    return summaries.getIfPresent(key);
  }

  /** Stores {@code summary}, and sends it to the other masters. */
  public void publishSummary(GroupSummary summary) {
    summaries.put(summary.key(), summary);
    if (summary.fileHashes().length <= MAX_SENT_FILE_COUNT) {
      peers.get().forEach(peer -> peer.send(Lane.QUERY, summary));
    }
  }

  /** Returns null, without running {@code build}, if another statement builds for {@code key}. */
  public @Nullable GroupSummary tryBuild(GroupSummary.Key key, Supplier<GroupSummary> build) {
    if (!lockedKeys.add(key)) {
      return null;
    }
    try {
      GroupSummary summary = build.get();
      publishSummary(summary);
      return summary;
    } finally {
      lockedKeys.remove(key);
    }
  }

  public boolean hasCredit(PlanKind kind) {
    return Objects.requireNonNullElse(credits.getIfPresent(kind), INITIAL_CREDIT) > 0;
  }

  public void recordOutcome(PlanKind kind, boolean isSuccess) {
    credits
        .asMap()
        .compute(
            kind,
            (_, credit) ->
                Math.min(
                    MAX_CREDIT,
                    Objects.requireNonNullElse(credit, INITIAL_CREDIT) + (isSuccess ? 1 : -1)));
  }
}
