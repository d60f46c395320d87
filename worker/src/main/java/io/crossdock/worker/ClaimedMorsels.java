package io.crossdock.worker;

import static com.google.common.base.Preconditions.checkState;

import io.crossdock.execution.operator.MorselQueue;
import io.crossdock.execution.operator.SequentialSource;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.protocol.ShardGrant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * The input of an attempt that claims shards. It asks for the next grant shortly before the drivers
 * have taken the last morsel, so a slow worker holds little that a replica could have run.
 * Thread-safe.
 */
final class ClaimedMorsels<T> {
  /** This part of a grant is processed while the next one is on its way. */
  private static final int GRANT_DIVISOR_FOR_CLAIM = 4;

  /** With the claim's round trip, these morsels cover the read of the next grant's first ones. */
  private static final int MAX_HELD_COUNT_FOR_CLAIM = 2;

  private final Function<ShardGrant, List<T>> morselLister;
  private final ToDoubleFunction<T> weigher;
  private final int driverCount;
  private final Runnable claimSender;
  private final List<MorselQueue<T>> queues = new ArrayList<>();

  /** Completes with the next grant, which a driver then lists. Null after the last one. */
  private @Nullable CompletableFuture<ShardGrant> nextGrant;

  private boolean hasClaimed = true;
  private int remainingCount;
  private int claimThreshold;

  /** {@code claimSender} must not block. */
  ClaimedMorsels(
      ShardGrant firstGrant,
      Function<ShardGrant, List<T>> morselLister,
      ToDoubleFunction<T> weigher,
      int driverCount,
      Runnable claimSender) {
    nextGrant = CompletableFuture.completedFuture(firstGrant);
    this.morselLister = morselLister;
    this.weigher = weigher;
    this.driverCount = driverCount;
    this.claimSender = claimSender;
  }

  /** Requires an unanswered claim. */
  void addGrant(ShardGrant grant) {
    CompletableFuture<ShardGrant> awaited;
    synchronized (this) {
      awaited = nextGrant;
    }
    checkState(awaited != null && awaited.complete(grant), "a grant answers no claim");
  }

  private void listGrantedMorsels() {
    if (nextGrant != null && nextGrant.isDone()) {
      ShardGrant grant = nextGrant.resultNow();
      List<T> morsels = morselLister.apply(grant);
      queues.add(new MorselQueue<>(morsels, weigher, driverCount, true));
      remainingCount += morsels.size();
      claimThreshold = morsels.size() / GRANT_DIVISOR_FOR_CLAIM;
      nextGrant = grant.isLast() ? null : new CompletableFuture<>();
      hasClaimed = false;
    }
  }

  private synchronized @Nullable T pollMorsel(int driverIndex, int heldCount, boolean isWaiting) {
    listGrantedMorsels();
    T morsel = null;
    for (int index = 0; morsel == null && index < queues.size(); index++) {
      morsel = queues.get(index).pollMorsel(driverIndex, heldCount, isWaiting);
      if (morsel == null && heldCount == 0) {
        queues.remove(index--);
      }
    }
    remainingCount -= morsel == null ? 0 : 1;
    // A scan's read-ahead takes morsels long before it needs the next grant.
    if (nextGrant != null
        && !hasClaimed
        && remainingCount + Math.max(0, heldCount - MAX_HELD_COUNT_FOR_CLAIM) <= claimThreshold) {
      hasClaimed = true;
      claimSender.run();
    }
    return morsel;
  }

  /** Returns a future that completes when a poll is useful, or null at the end of the input. */
  private synchronized @Nullable CompletableFuture<?> awaitMorsels() {
    return remainingCount > 0 || (nextGrant != null && !hasClaimed)
        ? CompletableFuture.completedFuture(true)
        : nextGrant;
  }

  /**
   * Returns the rows of one driver's morsels. A source from {@code sourceFactory} ends if a grant
   * is late, and is then followed by another. One that ends with morsels left needs no more input.
   */
  SourceOperator repeatSource(int driverIndex, Function<Poller<T>, SourceOperator> sourceFactory) {
    return new SequentialSource() {
      private boolean needsInput = true;

      @Override
      protected @Nullable SourceOperator createNextSource() {
        CompletableFuture<?> morsels = needsInput ? awaitMorsels() : null;
        if (morsels == null) {
          return null;
        } else if (!morsels.isDone()) {
          return SourceOperator.awaitFuture(morsels.thenRun(() -> {}));
        }
        needsInput = false;
        return sourceFactory.apply((heldCount, isWaiting) -> {
          T morsel = pollMorsel(driverIndex, heldCount, isWaiting);
          needsInput |= morsel == null && heldCount == 0;
          return morsel;
        });
      }
    };
  }

  /** See {@link MorselSource#pollMorsel}. */
  interface Poller<T> {
    @Nullable T pollMorsel(int heldCount, boolean isWaiting);
  }
}
