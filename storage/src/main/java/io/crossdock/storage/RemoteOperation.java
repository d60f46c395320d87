package io.crossdock.storage;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/**
 * The operation for which a thread sends S3 requests.
 *
 * @param result its cancellation ends the waits for admission and the retries
 * @param progressCount counts the replies which show that the store delays, but serves, the class
 */
record RemoteOperation(
    IoClass ioClass, String jobId, CompletableFuture<?> result, LongAdder progressCount) {
  private static final ScopedValue<RemoteOperation> CURRENT = ScopedValue.newInstance();

  /** Outside {@link IoScheduler#submitRemote}, such as on a master, the class is the highest. */
  static RemoteOperation getCurrent() {
    return CURRENT.isBound()
        ? CURRENT.get()
        : new RemoteOperation(IoClass.CHECKPOINT, "", new CompletableFuture<>(), new LongAdder());
  }

  /** Returns false on a master. */
  static boolean isWorkerCheckpoint() {
    return CURRENT.isBound() && CURRENT.get().ioClass() == IoClass.CHECKPOINT;
  }

  /** Runs {@code action} as a part of this operation, on a new virtual thread. */
  Thread startThread(Runnable action) {
    return Thread.ofVirtual()
        .name("s3-io")
        .start(() -> ScopedValue.where(CURRENT, this).run(action));
  }
}
