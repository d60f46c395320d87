package io.crossdock.bench.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** Runs blocking tasks on daemon threads. */
public final class Tasks {
  private Tasks() {}

  public static <T> Future<T> startTask(String threadName, Callable<T> task) {
    FutureTask<T> future = new FutureTask<>(task);
    Thread.ofPlatform().name(threadName).daemon().start(future);
    return future;
  }

  /** Waits for {@code future} and returns its result, or rethrows its failure unchecked. */
  public static <T> T awaitTask(Future<T> future) throws InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException exception) {
      if (exception.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw new BenchmarkException(String.valueOf(exception.getCause()), exception);
    }
  }

  /** Runs {@code tasks} on one thread per processor and returns their results in order. */
  public static <T> List<T> runInParallel(List<Callable<T>> tasks) throws InterruptedException {
    try (ExecutorService executor =
        Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
      List<T> results = new ArrayList<>();
      for (Future<T> future : executor.invokeAll(tasks)) {
        results.add(awaitTask(future));
      }
      return results;
    }
  }
}
