package io.crossdock.exchange;

import io.crossdock.storage.BlobReader;
import io.crossdock.vector.encoding.ByteSink;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The frames of a segment, ordered by partition and then by the order of writing. A segment ends
 * with its index ({@code position:long length:int partition:int} per frame) and a footer ({@code
 * frameCount:int crc32c:int version:int magic:int}).
 */
record SegmentIndex(long[] positions, int[] lengths, int[] partitions) {
  static final int ENTRY_BYTES = 16;

  private static final int FOOTER_BYTES = 16;
  private static final int FORMAT_VERSION = 1;
  private static final int MAGIC = 0x47455358;

  /** Returns the index of the first frame whose partition is at least {@code partition}. */
  int findFirstFrame(int partition) {
    return countSmaller(partitions, partition);
  }

  /** Returns the frames whose {@code numbers}, from the start of {@code partition}, are given. */
  SegmentIndex selectFrames(int partition, int[] numbers) {
    int firstFrame = findFirstFrame(partition);
    SegmentIndex selected =
        new SegmentIndex(
            new long[numbers.length], new int[numbers.length], new int[numbers.length]);
    for (int i = 0; i < numbers.length; i++) {
      selected.positions[i] = positions[firstFrame + numbers[i]];
      selected.lengths[i] = lengths[firstFrame + numbers[i]];
      selected.partitions[i] = partitions[firstFrame + numbers[i]];
    }
    return selected;
  }

  /** Returns the frames of the ascending {@code selected} partitions. */
  SegmentIndex selectPartitions(int[] selected) {
    return selectFrames(
        0,
        Arrays.stream(selected)
            .flatMap(partition ->
                IntStream.range(findFirstFrame(partition), findFirstFrame(partition + 1)))
            .toArray());
  }

  static int countSmaller(int[] sortedValues, int value) {
    int low = 0;
    int high = sortedValues.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (sortedValues[middle] < value) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  int getTrailerBytes() {
    return positions.length * ENTRY_BYTES + FOOTER_BYTES;
  }

  void writeEntries(int firstFrame, int endFrame, ByteSink sink) {
    for (int frame = firstFrame; frame < endFrame; frame++) {
      sink.writeLong(positions[frame]);
      sink.writeInt(lengths[frame]);
      sink.writeInt(partitions[frame]);
    }
  }

  void writeTrailer(ByteSink sink) {
    int start = sink.getSize();
    writeEntries(0, positions.length, sink);
    sink.writeInt(positions.length);
    sink.writeInt(BlockFrames.computeChecksum(sink.getBytes(), start, sink.getSize() - start));
    sink.writeInt(FORMAT_VERSION);
    sink.writeInt(MAGIC);
  }

  /** Reads and verifies the index at the end of a segment. */
  static SegmentIndex read(BlobReader segment) throws IOException {
    long sizeBytes = segment.getSizeBytes();
    if (sizeBytes < FOOTER_BYTES) {
      throw new IOException("a segment of %d bytes has no footer".formatted(sizeBytes));
    }
    byte[] footerBytes = new byte[FOOTER_BYTES];
    segment.readFully(sizeBytes - FOOTER_BYTES, footerBytes, 0, FOOTER_BYTES);
    ByteBuffer footer = ByteBuffer.wrap(footerBytes).order(ByteOrder.LITTLE_ENDIAN);
    int frameCount = footer.getInt(0);
    long trailerBytes = (long) frameCount * ENTRY_BYTES + FOOTER_BYTES;
    if (footer.getInt(12) != MAGIC
        || footer.getInt(8) != FORMAT_VERSION
        || frameCount < 0
        || trailerBytes > Math.min(sizeBytes, Integer.MAX_VALUE)) {
      throw new IOException(
          "the segment footer is corrupt or its version is not " + FORMAT_VERSION);
    }
    byte[] entryBytes = new byte[frameCount * ENTRY_BYTES + Integer.BYTES];
    segment.readFully(sizeBytes - trailerBytes, entryBytes, 0, entryBytes.length);
    if (footer.getInt(4) != BlockFrames.computeChecksum(entryBytes, 0, entryBytes.length)) {
      throw new IOException("the checksum of the segment index does not match");
    }
    return parseEntries(entryBytes, frameCount, sizeBytes - trailerBytes);
  }

  /** Parses entries whose frames must end within {@code dataBytes}. */
  static SegmentIndex parseEntries(byte[] entryBytes, int frameCount, long dataBytes)
      throws IOException {
    ByteBuffer entries = ByteBuffer.wrap(entryBytes).order(ByteOrder.LITTLE_ENDIAN);
    SegmentIndex index =
        new SegmentIndex(new long[frameCount], new int[frameCount], new int[frameCount]);
    for (int frame = 0; frame < frameCount; frame++) {
      index.positions[frame] = entries.getLong();
      index.lengths[frame] = entries.getInt();
      index.partitions[frame] = entries.getInt();
      if (index.positions[frame] + index.lengths[frame] > dataBytes) {
        throw new IOException(
            "frame %d ends beyond the segment's %d bytes of data".formatted(frame, dataBytes));
      }
    }
    return index;
  }

  /** Collects frames in the order of writing. */
  static final class Builder {
    private long[] positions = new long[16];
    private int[] lengths = new int[16];
    private long[] sortKeys = new long[16];
    private int frameCount;

    void addFrame(int partition, long position, int length) {
      if (frameCount == positions.length) {
        positions = Arrays.copyOf(positions, 2 * frameCount);
        lengths = Arrays.copyOf(lengths, 2 * frameCount);
        sortKeys = Arrays.copyOf(sortKeys, 2 * frameCount);
      }
      positions[frameCount] = position;
      lengths[frameCount] = length;
      sortKeys[frameCount] = ((long) partition << 32) | frameCount;
      frameCount++;
    }

    SegmentIndex build() {
      Arrays.sort(sortKeys, 0, frameCount);
      SegmentIndex index =
          new SegmentIndex(new long[frameCount], new int[frameCount], new int[frameCount]);
      for (int frame = 0; frame < frameCount; frame++) {
        index.positions[frame] = positions[(int) sortKeys[frame]];
        index.lengths[frame] = lengths[(int) sortKeys[frame]];
        index.partitions[frame] = (int) (sortKeys[frame] >>> 32);
      }
      return index;
    }
  }
}
