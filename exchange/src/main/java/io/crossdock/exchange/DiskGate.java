package io.crossdock.exchange;

import io.crossdock.storage.IoScheduler.IoAction;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;

/**
 * Keeps the device queue short for synced writes. Thread priorities end at the system call, and
 * each of the several serial requests of an fsync waits for everything that the device has queued.
 * Thread-safe. Every wait is bounded, so a stalled write blocks no other.
 */
final class DiskGate {
  /** The size of one bulk write. */
  static final int PIECE_BYTES = 1 << 20;

  private static final int MAX_BULK_WRITE_COUNT = 2;

  /** After this wait for synced writes, one bulk write proceeds, so that none starves. */
  private static final long MAX_YIELD_MILLIS = 250;

  private static final long MAX_QUEUE_MILLIS = 5_000;

  private final ReentrantLock lock = new ReentrantLock(true);
  private final Condition bulkWriteEnded = lock.newCondition();
  private final Condition syncedWritesEnded = lock.newCondition();
  private int bulkWriteCount;
  private int syncedWriteCount;

  /** Runs a write and its fsync at once. */
  void runSyncedWrite(IoAction write) throws IOException {
    runLocked(() -> syncedWriteCount++);
    try {
      write.run();
    } finally {
      runLocked(() -> {
        if (--syncedWriteCount == 0) {
          syncedWritesEnded.signalAll();
        }
      });
    }
  }

  /** Runs a direct write of about {@link #PIECE_BYTES} when the device has room for it. */
  void runBulkWrite(IoAction write) throws IOException {
    runLocked(() -> {
      waitWhile(() -> bulkWriteCount >= MAX_BULK_WRITE_COUNT, bulkWriteEnded, MAX_QUEUE_MILLIS);
      bulkWriteCount++;
    });
    try {
      runLocked(() -> waitWhile(() -> syncedWriteCount > 0, syncedWritesEnded, MAX_YIELD_MILLIS));
      write.run();
    } finally {
      runLocked(() -> {
        bulkWriteCount--;
        bulkWriteEnded.signal();
      });
    }
  }

  private void runLocked(IoAction action) throws IOException {
    lock.lock();
    try {
      action.run();
    } finally {
      lock.unlock();
    }
  }

  private static void waitWhile(BooleanSupplier isBlocked, Condition change, long timeoutMillis)
      throws InterruptedIOException {
    try {
      for (long remainingNanos = TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
          remainingNanos > 0 && isBlocked.getAsBoolean(); ) {
        remainingNanos = change.awaitNanos(remainingNanos);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for the disk");
    }
  }
}
