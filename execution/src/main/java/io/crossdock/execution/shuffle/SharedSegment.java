package io.crossdock.execution.shuffle;

import io.crossdock.exchange.SealedSegment;
import io.crossdock.exchange.SegmentWriter;
import io.crossdock.execution.operator.DriverGroup;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The output segment of a task, which the last of its drivers to finish seals. Thread-safe. */
public final class SharedSegment implements AutoCloseable {
  private final SegmentWriter writer;
  private final DriverGroup drivers;
  private boolean isWriterInUse;
  private int finishedCount;
  private @Nullable SealedSegment output;

  /** Takes ownership of {@code writer}. */
  public SharedSegment(SegmentWriter writer, DriverGroup drivers) {
    this.writer = writer;
    this.drivers = drivers;
  }

  synchronized SegmentWriter openWriter() {
    SegmentWriter opened = isWriterInUse ? writer.createSibling() : writer;
    isWriterInUse = true;
    return opened;
  }

  /**
   * Ends the appends of one driver. Returns the segment to the last one, and null to the others.
   */
  synchronized @Nullable SealedSegment finishWriter() {
    if (++finishedCount == drivers.closeGroup()) {
      output = writer.seal();
    }
    return output;
  }

  /** Requires that all drivers have finished. */
  public synchronized SealedSegment getOutput() {
    return Objects.requireNonNull(output, "the output segment is not sealed");
  }

  /** Deletes the segment unless it was sealed. */
  @Override
  public synchronized void close() {
    writer.close();
  }
}
