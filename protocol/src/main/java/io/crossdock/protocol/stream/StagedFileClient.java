package io.crossdock.protocol.stream;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import io.crossdock.protocol.stream.StagingMessages.FileFound;
import io.crossdock.protocol.stream.StagingMessages.FindFile;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.Response;
import io.crossdock.rpc.Transport;
import io.crossdock.storage.StagingBlobStore;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads staged files from the two workers that their locations name. It asks both at once, so one
 * that is frozen delays no read of a file that the other has. Thread-safe.
 */
public final class StagedFileClient implements StagingBlobStore.Holders {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** The timeout while the blob store has not been asked. */
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(1);

  /** Each holder sends a file of up to this size. A larger one is then fetched from the first. */
  private static final int MAX_UNSOLICITED_BYTES = 64 << 10;

  private record Answer(NodeAddress holder, @Nullable Response<FileFound> response) {}

  private final Transport transport;
  private final Supplier<Collection<NodeAddress>> liveWorkers;

  public StagedFileClient(Transport transport, Supplier<Collection<NodeAddress>> liveWorkers) {
    this.transport = transport;
    this.liveWorkers = liveWorkers;
  }

  /** Returns the text by which a location names its holders. It reveals no address. */
  public static String formatHolderKey(NodeAddress writer, NodeAddress peer) {
    return hashAddress(writer) + hashAddress(peer);
  }

  @Override
  public byte @Nullable [] findFile(String location, String holderKey, boolean isLastResort)
      throws IOException {
    Set<String> hashes =
        Set.copyOf(Splitter.fixedLength(holderKey.length() / 2).splitToList(holderKey));
    Duration timeout = isLastResort ? TIMEOUT : SHORT_TIMEOUT;
    BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();
    int pendingCount = 0;
    for (NodeAddress worker : liveWorkers.get()) {
      if (hashes.contains(hashAddress(worker))) {
        requestFile(worker, new FindFile(location, MAX_UNSOLICITED_BYTES), timeout, answers);
        pendingCount++;
      }
    }
    int absentCount = 0;
    for (; pendingCount > 0; pendingCount--) {
      Answer answer = takeAnswer(answers);
      Response<FileFound> response = answer.response();
      if (response != null && response.message().sizeBytes() > response.payload().length) {
        BlockingQueue<Answer> content = new LinkedBlockingQueue<>();
        requestFile(answer.holder(), new FindFile(location, Integer.MAX_VALUE), TIMEOUT, content);
        response = takeAnswer(content).response();
      }
      if (response != null && response.message().sizeBytes() >= 0) {
        return response.payload();
      }
      absentCount += response == null ? 0 : 1;
    }
    if (absentCount < hashes.size()) {
      throw new IOException(
          "the file %s is not in the blob store, and only %d of the %d workers that staged it answered"
              .formatted(location, absentCount, hashes.size()));
    }
    return null;
  }

  private static String hashAddress(NodeAddress address) {
    return Hashing.murmur3_32_fixed().hashUnencodedChars(address.toString()).toString();
  }

  private void requestFile(
      NodeAddress holder, FindFile request, Duration timeout, BlockingQueue<Answer> answers) {
    transport
        .getConnection(holder)
        .request(Lane.SHORT_QUERY, request, FileFound.class, timeout)
        .whenComplete((response, _) -> answers.add(new Answer(holder, response)));
  }

  private static Answer takeAnswer(BlockingQueue<Answer> answers) throws IOException {
    try {
      return answers.take();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw (IOException)
          new InterruptedIOException("interrupted while reading a staged file").initCause(e);
    }
  }
}
