package io.crossdock.connectors.bucket;

import io.crossdock.rpc.RecordCodec;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.encoding.ByteSink;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Describes the bytes of one bucket of a {@link ProjectionPart}. The bucket starts with the length
 * and the checksum of the encoded index, and the index. The extents follow, column by column.
 *
 * @param runValues the bucket has the run column as indexes into these values
 */
record BucketIndex(List<ScalarValue> runValues, List<Group> groups) {
  static final int PREAMBLE_BYTES = 2 * Integer.BYTES;

  /** Consecutive blocks of one run, each of which is a batch, and their extent of each column. */
  record Group(int[] rowCounts, List<Extent> extents) {}

  /**
   * The chunks of one column of a group: the unit that is read, checked and cached.
   *
   * @param offset from the end of the index
   * @param chunkEnds from the start of the extent
   * @param minima with {@code maxima}, the bounds of a chunk of integers without NULLs; otherwise
   *     above the maximum
   */
  record Extent(int offset, int checksum, int[] chunkEnds, long[] minima, long[] maxima) {
    int getLength() {
      return chunkEnds[chunkEnds.length - 1];
    }

    int getChunkStart(int block) {
      return block == 0 ? 0 : chunkEnds[block - 1];
    }
  }

  static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  /** Returns the whole bucket. */
  byte[] encodeBucket(ByteSink extents) {
    byte[] index = RecordCodec.encode(this);
    return ByteBuffer.allocate(PREAMBLE_BYTES + index.length + extents.getSize())
        .putInt(index.length)
        .putInt(computeChecksum(index, 0, index.length))
        .put(index)
        .put(extents.getBytes(), 0, extents.getSize())
        .array();
  }
}
