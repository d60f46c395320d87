package io.crossdock.connectors.cache;

import static io.crossdock.connectors.cache.Pages.PAGE_BYTES;

import io.crossdock.connectors.cache.CacheMessage.FinishWrite;
import io.crossdock.connectors.cache.CacheMessage.WritePages;
import io.crossdock.connectors.cache.CacheMessage.WriteReply;
import io.crossdock.exchange.Lanes;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.Transport;
import io.crossdock.storage.Counter;
import io.crossdock.storage.IoClass;
import io.crossdock.storage.IoScheduler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Sends the pages of new blobs from their writer's memory to their replicas, and stores those that
 * other workers send. A file's second replica copies it from the first. Thread-safe.
 */
final class WriteForwarder {
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);

  /** A table write waits for a slow replica at most this long per message. */
  private static final Duration WINDOW_TIMEOUT = Duration.ofSeconds(1);

  private static final int WINDOW_MESSAGE_COUNT = 4;

  /** Beyond this, pages of files are not sent; their replicas fetch them when they are read. */
  private static final long MAX_PENDING_BYTES_PER_CORE = 16 << 20;

  private static final Counter SENT_BYTES = Counter.forName("peer_cache_forwarded_bytes");

  private final LocalSections disk;
  private final DeletedFileEvictor evictor;
  private final IoScheduler ioScheduler;
  private final Transport transport;
  private final long maxPendingBytes;
  private final AtomicLong pendingBytes = new AtomicLong();

  WriteForwarder(
      LocalSections disk,
      DeletedFileEvictor evictor,
      IoScheduler ioScheduler,
      Transport transport,
      int coreCount) {
    this.disk = disk;
    this.evictor = evictor;
    this.ioScheduler = ioScheduler;
    this.transport = transport;
    maxPendingBytes = coreCount * MAX_PENDING_BYTES_PER_CORE;
  }

  BlobCache.FileCopy startFile(Blob blob, int rowGroupsPerSplit, int useCount, IoClass ioClass) {
    return new ForwardedFile(blob, rowGroupsPerSplit, useCount, ioClass);
  }

  /**
   * Stores a derived object on all live replicas at once, because no blob store can replace it. The
   * reconciler later copies it to a replica that has failed.
   */
  CompletableFuture<Void> storeObject(Section section, byte[] bytes, IoClass ioClass) {
    CacheMembers members = disk.getMembers();
    List<String> replicas = members.listLiveReplicas(section.placementHash());
    CompletableFuture<Boolean> result = CompletableFuture.completedFuture(false);
    for (String replica : replicas) {
      result =
          result.thenCombine(
              sendObject(members, replica, section, bytes, ioClass), Boolean::logicalOr);
    }
    return result.thenCompose(isStored ->
        isStored
            ? CompletableFuture.allOf()
            : CompletableFuture.failedFuture(
                new IOException(
                    "none of the replicas %s has stored %s"
                        .formatted(replicas, section.blob().location()))));
  }

  private CompletableFuture<Boolean> sendObject(
      CacheMembers members, String replica, Section section, byte[] bytes, IoClass ioClass) {
    CompletableFuture<Boolean> result = CompletableFuture.completedFuture(true);
    for (Pages.Run run :
        Pages.listRuns(Pages.coverRange(0, bytes.length), 0, Pages.TRANSFER_PAGE_COUNT)) {
      result =
          result.thenCompose(isStored ->
              isStored
                  ? sendPages(
                      members,
                      replica,
                      new WritePages(section, run, SectionSummary.REUSED_COUNT, ioClass),
                      ByteBuffer.wrap(
                          Arrays.copyOfRange(
                              bytes, run.firstPage() * PAGE_BYTES, run.endPage() * PAGE_BYTES)))
                  : CompletableFuture.completedFuture(false));
    }
    return result.thenApply(isStored -> {
      if (isStored) {
        sendFinish(members, replica, section.blob());
      }
      return isStored;
    });
  }

  /** Gives whether {@code replica} has stored the pages. Never fails. */
  private CompletableFuture<Boolean> sendPages(
      CacheMembers members, String replica, WritePages message, ByteBuffer pages) {
    int byteCount = pages.remaining();
    pendingBytes.addAndGet(byteCount);
    CompletableFuture<Boolean> result;
    if (replica.equals(members.localName)) {
      result = storePages(message, pages);
    } else {
      SENT_BYTES.add(byteCount);
      result =
          transport
              .getConnection(members.getAddress(replica))
              .request(
                  Lanes.getLane(message.ioClass()), message, WriteReply.class, WRITE_TIMEOUT, pages)
              .thenApply(response -> response.message().isStored());
    }
    return result.handle((isStored, failure) -> {
      pendingBytes.addAndGet(-byteCount);
      return failure == null && isStored;
    });
  }

  private void sendFinish(CacheMembers members, String replica, Blob blob) {
    if (replica.equals(members.localName)) {
      finishWrite(blob);
    } else {
      NodeAddress address = members.getAddress(replica);
      transport.getConnection(address).send(Lane.BATCH, new FinishWrite(blob));
    }
  }

  /** Pages that no scan is expected to read take only free space. */
  CompletableFuture<Boolean> storePages(WritePages message, ByteBuffer pages) {
    Section section = message.section();
    if (message.useCount() == 0 && !disk.hasRoom(section, 0, pages.remaining())) {
      return CompletableFuture.completedFuture(false);
    }
    evictor.startWrite(section.blob());
    return ioScheduler.submit(
        message.ioClass(),
        () -> disk.writePages(section, message.useCount(), message.pages(), pages, PAGE_BYTES));
  }

  void finishWrite(Blob blob) {
    evictor.finishWrite(blob);
    disk.recordWrite(blob);
  }

  /** A replica, and the view of the workers in which it was selected. */
  private record Recipient(CacheMembers members, String name) {}

  /** Buffers one message. The page at the boundary of two splits goes to both. */
  private final class ForwardedFile implements BlobCache.FileCopy {
    private static final int MESSAGE_BYTES = Pages.TRANSFER_PAGE_COUNT * PAGE_BYTES;

    private final Blob blob;
    private final int rowGroupsPerSplit;
    private final int useCount;
    private final IoClass ioClass;

    /** A stream never waits, and its pages must not delay the writes of its checkpoint. */
    private final boolean isStream;

    private final Deque<CompletableFuture<Boolean>> window = new ArrayDeque<>();
    private final Set<Recipient> recipients = new HashSet<>();
    private CompletableFuture<?> allWrites = CompletableFuture.allOf();
    private List<Long> rowGroupOffsets = List.of();
    private byte[] buffer = new byte[0];
    private byte[] previousBuffer = new byte[0];
    private int bufferedBytes;
    private int bufferPage;

    ForwardedFile(Blob blob, int rowGroupsPerSplit, int useCount, IoClass ioClass) {
      this.blob = blob;
      this.rowGroupsPerSplit = rowGroupsPerSplit;
      this.useCount = useCount;
      isStream = ioClass == IoClass.CHECKPOINT;
      this.ioClass = isStream ? IoClass.QUERY : ioClass;
    }

    @Override
    public void appendBytes(byte[] bytes, int offset, int length, List<Long> newOffsets) {
      rowGroupOffsets = newOffsets;
      for (int done = 0; done < length; ) {
        int count = Math.min(length - done, MESSAGE_BYTES - bufferedBytes);
        if (bufferedBytes + count > buffer.length) {
          int pageCount = 2 * Math.ceilDiv(bufferedBytes + count, PAGE_BYTES);
          buffer =
              Arrays.copyOf(
                  buffer,
                  bufferPage > 0 ? MESSAGE_BYTES : Math.min(MESSAGE_BYTES, pageCount * PAGE_BYTES));
        }
        System.arraycopy(bytes, offset + done, buffer, bufferedBytes, count);
        bufferedBytes += count;
        done += count;
        if (bufferedBytes == MESSAGE_BYTES) {
          sendBuffer();
          bufferPage += Pages.TRANSFER_PAGE_COUNT;
          bufferedBytes = 0;
          previousBuffer = buffer;
          buffer = new byte[0];
          while (window.size() > WINDOW_MESSAGE_COUNT) {
            window
                .remove()
                .copy()
                .completeOnTimeout(
                    false, isStream ? 0 : WINDOW_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
          }
        }
      }
    }

    private void sendBuffer() {
      long bufferOffset = (long) bufferPage * PAGE_BYTES;
      for (int i = 0; i == 0 || i < rowGroupOffsets.size(); i += rowGroupsPerSplit) {
        int next = i + rowGroupsPerSplit;
        long splitStart = i == 0 ? 0 : rowGroupOffsets.get(i);
        long splitEnd =
            next < rowGroupOffsets.size() ? rowGroupOffsets.get(next) : Blob.UNKNOWN_SIZE;
        long start = Math.max(bufferOffset, splitStart);
        long end = Math.min(bufferOffset + bufferedBytes, splitEnd);
        if (start < end) {
          sendRange(Section.ofRowGroups(blob, splitStart, splitEnd, i), start, end);
        }
      }
    }

    /**
     * Readers ask the replicas of the first split for the footer; see {@link Section#ofMetadata}.
     */
    private void sendTail() {
      long bufferOffset = (long) bufferPage * PAGE_BYTES;
      long fileBytes = bufferOffset + bufferedBytes;
      long tailOffset = Blob.computeTailRange(fileBytes).offset();
      Section firstSplit = Section.ofRowGroups(blob, 0, rowGroupOffsets.get(rowGroupsPerSplit), 0);
      long previousOffset = bufferOffset - previousBuffer.length;
      sendRange(firstSplit, Math.max(tailOffset, previousOffset), bufferOffset);
      sendRange(firstSplit, Math.max(tailOffset, bufferOffset), fileBytes);
    }

    /** The range is empty, or within either the current or the previous buffer. */
    private void sendRange(Section section, long startOffset, long endOffset) {
      CacheMembers members = disk.getMembers();
      List<String> replicas = members.listLiveReplicas(section.placementHash());
      if (startOffset >= endOffset || replicas.isEmpty() || pendingBytes.get() > maxPendingBytes) {
        return;
      }
      Pages.Run run = Pages.listRuns(Pages.coverRange(startOffset, endOffset)).getFirst();
      CompletableFuture<Boolean> write =
          sendPages(
              members,
              replicas.getFirst(),
              new WritePages(section, run, useCount, ioClass),
              ByteBuffer.wrap(run.firstPage() < bufferPage ? previousBuffer : buffer)
                  .slice(
                      run.firstPage() % Pages.TRANSFER_PAGE_COUNT * PAGE_BYTES,
                      run.getPageCount() * PAGE_BYTES));
      recipients.add(new Recipient(members, replicas.getFirst()));
      window.add(write);
      allWrites = CompletableFuture.allOf(allWrites, write);
    }

    @Override
    public void finishFile() {
      sendBuffer();
      if (rowGroupOffsets.size() > rowGroupsPerSplit) {
        sendTail();
      }
      allWrites.thenRun(() ->
          recipients.forEach(recipient -> sendFinish(recipient.members(), recipient.name(), blob)));
    }
  }
}
