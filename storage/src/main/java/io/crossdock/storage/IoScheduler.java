package io.crossdock.storage;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a worker's blocking I/O on a fixed set of threads, in the priority order of {@link IoClass}.
 *
 * <p>Each class may occupy only part of the threads, so a stalled class never takes the threads of
 * another. A class with no running operation goes first, so none starves. An operation should
 * transfer a few megabytes at most and must not wait for another operation. Cancelling its future
 * removes an operation that has not started.
 *
 * <p>Operations on an S3 store use none of these threads; see {@link #submitRemote}.
 */
public final class IoScheduler implements AutoCloseable {
  private static final IoClass[] CLASSES = IoClass.values();

  /** During a checkpoint's I/O, bulk operations would lengthen the queues of the same devices. */
  private static final int YIELDING_THREAD_DIVISOR = 32;

  private final Map<IoClass, Queue<Operation<?>>> queues = new EnumMap<>(IoClass.class);
  private final IdentityHashMap<Operation<?>, Long> startNanosByRunningOperation =
      new IdentityHashMap<>();
  private final int[] runningCounts = new int[CLASSES.length];
  private final long[] finishedCounts = new long[CLASSES.length];
  private final List<LongAdder> remoteProgressCounts =
      Stream.generate(LongAdder::new).limit(CLASSES.length).toList();
  private final int[] concurrencyLimits;
  private final int threadCount;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("io-", 0).factory());
  private int activeThreadCount;
  private boolean closed;

  /**
   * Creates a scheduler that runs at most {@code threadCount} operations, plus one for each class.
   */
  public IoScheduler(int threadCount) {
    this.threadCount = threadCount;
    this.concurrencyLimits =
        new int[] {
          threadCount, threadCount, Math.max(1, threadCount / 2), Math.max(1, threadCount / 8)
        };
    for (IoClass ioClass : CLASSES) {
      queues.put(ioClass, new ArrayDeque<>());
    }
  }

  /** Queues {@code action}. The future completes on an I/O thread. */
  public <T extends @Nullable Object> CompletableFuture<T> submit(
      IoClass ioClass, Callable<T> action) {
    return submitLocal(ioClass, "", action);
  }

  /**
   * Like {@link #submit}, for an operation that {@link #hasOverdueOperation} attributes to {@code
   * jobId}.
   */
  public synchronized <T extends @Nullable Object> CompletableFuture<T> submitLocal(
      IoClass ioClass, String jobId, Callable<T> action) {
    Operation<T> operation = new Operation<>(ioClass, jobId, action, new CompletableFuture<>());
    if (closed) {
      return CompletableFuture.failedFuture(new IOException("the I/O scheduler is closed"));
    }
    getQueue(ioClass).add(operation);
    Operation<?> next = takeOperation();
    if (next != null) {
      threads.execute(() -> runOperations(next));
    }
    return operation.result();
  }

  /**
   * Runs {@code action}, which may send S3 requests and wait for other operations, on a virtual
   * thread. Its requests are admitted by {@code ioClass} and by the bytes that {@code jobId} has
   * requested so far. Cancelling the future makes a request fail that waits for admission or a
   * retry.
   */
  public <T extends @Nullable Object> CompletableFuture<T> submitRemote(
      IoClass ioClass, String jobId, Callable<T> action) {
    Operation<T> operation = new Operation<>(ioClass, jobId, action, new CompletableFuture<>());
    new RemoteOperation(
            ioClass, jobId, operation.result(), remoteProgressCounts.get(ioClass.ordinal()))
        .startThread(operation::run);
    return operation.result();
  }

  /**
   * Like {@link #submitRemote}, for an action that blocks only on local files but is too long for
   * the queues. {@link #hasOverdueOperation} includes it.
   */
  public <T extends @Nullable Object> CompletableFuture<T> submitUnqueued(
      IoClass ioClass, String jobId, Callable<T> action) {
    Operation<T> operation = new Operation<>(ioClass, jobId, action, new CompletableFuture<>());
    Thread.ofVirtual()
        .name("local-io")
        .start(() -> {
          synchronized (this) {
            startNanosByRunningOperation.put(operation, System.nanoTime());
          }
          operation.run();
          synchronized (this) {
            startNanosByRunningOperation.remove(operation);
          }
        });
    return operation.result();
  }

  /** Calls {@link #submitRemote} if {@code location} is in S3, and otherwise {@link #submit}. */
  public <T extends @Nullable Object> CompletableFuture<T> submitForLocation(
      String location, IoClass ioClass, String jobId, Callable<T> action) {
    return BlobStores.isRemote(location)
        ? submitRemote(ioClass, jobId, action)
        : submitLocal(ioClass, jobId, action);
  }

  /** Like {@link #submitForLocation}, for an action that has no result. */
  public CompletableFuture<Void> runForLocation(
      String location, IoClass ioClass, String jobId, IoAction action) {
    return this.<@Nullable Void>submitForLocation(location, ioClass, jobId, toCallable(action));
  }

  /** Queues an action that has no result. */
  public CompletableFuture<Void> run(IoClass ioClass, IoAction action) {
    return this.<@Nullable Void>submit(ioClass, toCallable(action));
  }

  private static Callable<@Nullable Void> toCallable(IoAction action) {
    return () -> {
      action.run();
      return null;
    };
  }

  public synchronized boolean hasQueuedOperations(IoClass ioClass) {
    return !getQueue(ioClass).isEmpty();
  }

  /** Returns a number that changes while the operations of a class wait in queues that advance. */
  public synchronized long getQueueProgress(IoClass ioClass) {
    return (hasQueuedOperations(ioClass) ? finishedCounts[ioClass.ordinal()] : 0)
        + remoteProgressCounts.get(ioClass.ordinal()).sum();
  }

  /** Returns whether a local operation of {@code jobId} has been running for {@code timeout}. */
  public synchronized boolean hasOverdueOperation(String jobId, Duration timeout) {
    long nowNanos = System.nanoTime();
    return startNanosByRunningOperation.entrySet().stream()
        .anyMatch(entry ->
            entry.getKey().jobId().equals(jobId)
                && nowNanos - entry.getValue() >= timeout.toNanos());
  }

  private Queue<Operation<?>> getQueue(IoClass ioClass) {
    return Objects.requireNonNull(queues.get(ioClass));
  }

  private void runOperations(Operation<?> first) {
    for (Operation<?> operation = first;
        operation != null;
        operation = finishOperation(operation)) {
      operation.run();
    }
  }

  private synchronized @Nullable Operation<?> finishOperation(Operation<?> operation) {
    startNanosByRunningOperation.remove(operation);
    runningCounts[operation.ioClass().ordinal()]--;
    finishedCounts[operation.ioClass().ordinal()]++;
    activeThreadCount--;
    return takeOperation();
  }

  private @Nullable Operation<?> takeOperation() {
    IoClass selected = null;
    for (IoClass ioClass : CLASSES) {
      int runningCount = runningCounts[ioClass.ordinal()];
      if (getQueue(ioClass).isEmpty()) {
        continue;
      }
      if (runningCount == 0) {
        selected = ioClass;
        break;
      }
      if (selected == null
          && activeThreadCount < threadCount
          && runningCount < getConcurrencyLimit(ioClass)) {
        selected = ioClass;
      }
    }
    if (selected == null) {
      return null;
    }
    runningCounts[selected.ordinal()]++;
    activeThreadCount++;
    Operation<?> operation = getQueue(selected).remove();
    startNanosByRunningOperation.put(operation, System.nanoTime());
    return operation;
  }

  private int getConcurrencyLimit(IoClass ioClass) {
    boolean yieldsToCheckpoint =
        ioClass.compareTo(IoClass.BATCH) >= 0 && runningCounts[IoClass.CHECKPOINT.ordinal()] > 0;
    return yieldsToCheckpoint
        ? threadCount / YIELDING_THREAD_DIVISOR
        : concurrencyLimits[ioClass.ordinal()];
  }

  /** Fails the queued operations and waits briefly for the running ones. */
  @Override
  public void close() {
    List<Operation<?>> abandoned = new ArrayList<>();
    synchronized (this) {
      closed = true;
      queues.values().forEach(abandoned::addAll);
      queues.values().forEach(Queue::clear);
      threads.shutdown();
    }
    abandoned.forEach(operation ->
        operation.result().completeExceptionally(new IOException("the I/O scheduler is closed")));
    try {
      threads.awaitTermination(5, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** A blocking operation with no result. */
  @FunctionalInterface
  public interface IoAction {
    void run() throws IOException;
  }

  private record Operation<T extends @Nullable Object>(
      IoClass ioClass, String jobId, Callable<T> action, CompletableFuture<T> result) {
    void run() {
      if (result.isDone()) {
        return;
      }
      try {
        result.complete(action.call());
      } catch (Throwable failure) {
        result.completeExceptionally(failure);
      }
    }
  }
}
