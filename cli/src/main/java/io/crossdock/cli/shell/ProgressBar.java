package io.crossdock.cli.shell;

import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Shows the completed tasks of a statement that runs for more than a second, on one terminal line.
 */
final class ProgressBar implements AutoCloseable {
  private static final Duration INITIAL_DELAY = Duration.ofSeconds(1);
  private static final Duration REFRESH_INTERVAL = Duration.ofMillis(400);
  private static final int BAR_WIDTH = 30;
  private static final String CLEAR_LINE = "\r\033[K";
  private static final String PROGRESS_QUERY =
      """
      SELECT state, task_count, finished_task_count FROM system.jobs
      WHERE sql = ? AND user_name = current_user AND state IN ('queued', 'running')
      """;

  private final PrintWriter output;
  private final long startNanos = System.nanoTime();
  private final CountDownLatch closed = new CountDownLatch(1);
  private boolean isVisible;

  private ProgressBar(PrintWriter output) {
    this.output = output;
  }

  /** Follows the job of {@code sql} over a second connection, which is opened only when needed. */
  static ProgressBar start(ConnectionSettings settings, String sql, PrintWriter output) {
    ProgressBar bar = new ProgressBar(output);
    Thread.ofVirtual().start(() -> bar.followJob(settings, sql));
    return bar;
  }

  private void followJob(ConnectionSettings settings, String sql) {
    try {
      if (closed.await(INITIAL_DELAY.toMillis(), TimeUnit.MILLISECONDS)) {
        return;
      }
      try (Connection connection = settings.openConnection();
          PreparedStatement query = connection.prepareStatement(PROGRESS_QUERY)) {
        query.setString(1, sql);
        do {
          try (ResultSet job = query.executeQuery()) {
            drawLine(
                job.next()
                    ? formatProgress(job.getString(1), job.getLong(3), job.getLong(2))
                    : "running");
          }
        } while (!closed.await(REFRESH_INTERVAL.toMillis(), TimeUnit.MILLISECONDS));
      }
    } catch (SQLException | InterruptedException exception) {
      drawLine("progress is unavailable");
    }
  }

  static String formatProgress(String state, long completedTaskCount, long taskCount) {
    if (taskCount == 0) {
      return state;
    }
    int filledWidth = Math.clamp(BAR_WIDTH * completedTaskCount / taskCount, 0, BAR_WIDTH);
    return "[%s%s] %d of %d tasks"
        .formatted(
            "#".repeat(filledWidth),
            ".".repeat(BAR_WIDTH - filledWidth),
            completedTaskCount,
            taskCount);
  }

  private synchronized void drawLine(String text) {
    if (closed.getCount() > 0) {
      isVisible = true;
      output.printf(
          "%s%s, %d s",
          CLEAR_LINE, text, Duration.ofNanos(System.nanoTime() - startNanos).toSeconds());
      output.flush();
    }
  }

  @Override
  public synchronized void close() {
    closed.countDown();
    if (isVisible) {
      output.print(CLEAR_LINE);
      output.flush();
    }
  }
}
