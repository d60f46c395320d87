package io.crossdock.protocol.stream;

import io.crossdock.rpc.Connection;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.Response;
import io.crossdock.storage.StagingBlobStore;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads staged files from the masters. It asks all at once, so a master that is frozen or behind
 * delays no read. Thread-safe.
 */
public final class StagedFileClient implements StagingBlobStore.Holders {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** With a majority's answer, the wait for the remaining masters. */
  private static final Duration MINORITY_TIMEOUT = Duration.ofMillis(500);

  /** Each master sends a file of up to this size. A larger one is then fetched from the first. */
  private static final int MAX_UNSOLICITED_BYTES = 64 << 10;

  /** The reply has the content as payload, unless that exceeds {@code maxBytes}. */
  public record FindFile(String location, int maxBytes) {}

  /** {@code sizeBytes} is -1 if the master lacks the file. */
  public record FileFound(int sizeBytes) {}

  private record Answer(Connection master, @Nullable Response<FileFound> response) {}

  private final Supplier<List<Connection>> masters;

  /** {@code masters} returns a connection to each master, whether it is reachable or not. */
  public StagedFileClient(Supplier<List<Connection>> masters) {
    this.masters = masters;
  }

  @Override
  public byte @Nullable [] findFile(String location, boolean asksAll) throws IOException {
    List<Connection> connections = masters.get();
    BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();
    connections.forEach(master -> requestFile(master, location, MAX_UNSOLICITED_BYTES, answers));
    int absentCount = 0;
    boolean isPresent = false;
    for (int pendingCount = connections.size(); pendingCount > 0; pendingCount--) {
      boolean isAbsent = !isPresent && absentCount > connections.size() / 2;
      Answer answer =
          isAbsent && !asksAll ? null : takeAnswer(answers, isAbsent ? MINORITY_TIMEOUT : TIMEOUT);
      if (answer == null) {
        break;
      }
      Response<FileFound> response = answer.response();
      if (response != null && response.message().sizeBytes() > response.payload().length) {
        BlockingQueue<Answer> content = new LinkedBlockingQueue<>();
        requestFile(answer.master(), location, Integer.MAX_VALUE, content);
        answer = takeAnswer(content, TIMEOUT);
        response = answer == null ? null : answer.response();
        isPresent |= response == null;
      }
      if (response != null && response.message().sizeBytes() >= 0) {
        return response.payload();
      }
      absentCount += response == null ? 0 : 1;
    }
    if (isPresent || absentCount <= connections.size() / 2) {
      throw new IOException(
          "the file %s may not be uploaded yet, and only %d of %d masters answered"
              .formatted(location, absentCount, connections.size()));
    }
    return null;
  }

  private static void requestFile(
      Connection master, String location, int maxBytes, BlockingQueue<Answer> answers) {
    master
        .request(Lane.SHORT_QUERY, new FindFile(location, maxBytes), FileFound.class, TIMEOUT)
        .whenComplete((response, _) -> answers.add(new Answer(master, response)));
  }

  private static @Nullable Answer takeAnswer(BlockingQueue<Answer> answers, Duration timeout)
      throws IOException {
    try {
      return answers.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw (IOException)
          new InterruptedIOException("interrupted while reading a staged file").initCause(e);
    }
  }
}
