package io.crossdock.parquet.write;

import io.crossdock.vector.encoding.ByteSink;

/** The scratch space that the columns of a file share, because they encode one page at a time. */
final class PageBuffers {
  final ByteSink rawPage = new ByteSink();
  final ByteSink compressedPage = new ByteSink();
  final RleEncoder rleEncoder = new RleEncoder();
  final DeltaEncoder deltaEncoder = new DeltaEncoder();

  private long[] longs = new long[0];
  private int[] ints = new int[0];

  long[] getLongs(int count) {
    if (longs.length < count) {
      longs = new long[Math.max(count, 2 * longs.length)];
    }
    return longs;
  }

  int[] getInts(int count) {
    if (ints.length < count) {
      ints = new int[Math.max(count, 2 * ints.length)];
    }
    return ints;
  }

  /** Writes the body of a dictionary-encoded page. */
  void writeIndexes(int[] indexes, int count, int dictionarySize, ByteSink sink) {
    int bitWidth = Math.max(1, BitPacker.getBitWidth(Math.max(0, dictionarySize - 1)));
    sink.write(bitWidth);
    rleEncoder.encodeValues(indexes, count, bitWidth, sink);
  }

  long getRetainedBytes() {
    return (long) rawPage.getBytes().length
        + compressedPage.getBytes().length
        + (long) longs.length * Long.BYTES
        + (long) ints.length * Integer.BYTES;
  }
}
