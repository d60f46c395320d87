package io.crossdock.execution.join;

import io.crossdock.plan.PlanNode;
import io.crossdock.vector.memory.MemoryReservation;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The build sides of the broadcast joins of one stage on one worker. The first task that needs a
 * table builds it while the others wait. If that task ends early, another one takes over. Joins are
 * identified by their node object. Thread-safe.
 */
public final class SharedJoinBuilds implements AutoCloseable {
  /** The state of one join's build. */
  sealed interface Claim {
    /** The caller must build, and then call {@link #endBuild}. */
    record Granted() implements Claim {}

    /** Another task is building; claim again after the future completes. */
    record Pending(CompletableFuture<Void> future) implements Claim {}

    /** The table is ready. */
    record Built(JoinTable table, JoinTableBuilder owner) implements Claim {}

    /** The build side does not fit in memory, so each task joins on its own and spills. */
    record Oversized() implements Claim {}
  }

  private final Supplier<MemoryReservation> reservations;
  private final IdentityHashMap<PlanNode.Join, Claim> claims = new IdentityHashMap<>();
  private boolean isClosed;

  /**
   * {@code reservations} returns empty reservations that stay valid after the task that built a
   * table has ended.
   */
  public SharedJoinBuilds(Supplier<MemoryReservation> reservations) {
    this.reservations = reservations;
  }

  MemoryReservation createReservation() {
    return reservations.get();
  }

  public synchronized boolean hasOversizedBuild() {
    return claims.values().stream().anyMatch(Claim.Oversized.class::isInstance);
  }

  synchronized Claim claimBuild(PlanNode.Join join) {
    Claim claim = claims.putIfAbsent(join, new Claim.Pending(new CompletableFuture<>()));
    return claim == null ? new Claim.Granted() : claim;
  }

  /** Publishes the result of a granted build, or abandons it if {@code result} is null. */
  void endBuild(PlanNode.Join join, @Nullable Claim result) {
    Claim previous;
    synchronized (this) {
      previous = result == null || isClosed ? claims.remove(join) : claims.put(join, result);
      if (isClosed && result instanceof Claim.Built built) {
        built.owner().close();
      }
    }
    if (previous instanceof Claim.Pending pending) {
      pending.future().complete(null);
    }
  }

  /** Releases the tables. Call it when the stage has no more tasks on this worker. */
  @Override
  public synchronized void close() {
    isClosed = true;
    for (Iterator<Claim> iterator = claims.values().iterator(); iterator.hasNext(); ) {
      if (iterator.next() instanceof Claim.Built built) {
        built.owner().close();
        iterator.remove();
      }
    }
  }
}
