package io.crossdock.metadata;

/**
 * Starts the threads that plan statements or must run on time. Virtual threads are not preempted,
 * so a few that compute would stop all others, including those of the log.
 */
public final class MasterThreads {
  /** Planning recurses over the statement. */
  public static final int STACK_BYTES = 16 << 20;

  private MasterThreads() {}

  public static void startThread(String name, Runnable action) {
    Thread.ofPlatform().daemon().name(name).stackSize(STACK_BYTES).start(action);
  }
}
