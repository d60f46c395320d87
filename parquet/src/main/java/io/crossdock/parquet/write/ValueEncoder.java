package io.crossdock.parquet.write;

import io.crossdock.parquet.format.LeafColumn;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.encoding.ByteSink;
import org.apache.parquet.format.Encoding;
import org.jspecify.annotations.Nullable;

/** Buffers the non-NULL values of a page and chooses their encoding from the chunk's first page. */
sealed interface ValueEncoder permits NumberEncoder, BytesEncoder, PlainEncoder {
  /**
   * A page's encoding and statistics.
   *
   * @param min NULL if the page has only NaN or no values, or bytes of a fixed length; likewise
   *     {@code max}
   */
  record EncodedValues(Encoding encoding, ScalarValue min, ScalarValue max, int nanCount) {}

  static ValueEncoder create(
      LeafColumn leaf, PageBuffers buffers, ValueSketches sketches, boolean isCompressed) {
    return switch (leaf.storageType()) {
      case INT32, INT64, FLOAT, DOUBLE -> new NumberEncoder(leaf, buffers, sketches, isCompressed);
      case BYTE_ARRAY -> new BytesEncoder(leaf, buffers, sketches);
      case BOOLEAN, FIXED_LEN_BYTE_ARRAY, INT96 -> new PlainEncoder(leaf, buffers, sketches);
    };
  }

  /**
   * Appends {@code count} rows of {@code values}: from {@code offset}, or else those that {@code
   * rows} lists from {@code offset}.
   *
   * @param isDictionary true if {@code values} never changes, so that results can be cached
   */
  void appendValues(
      FlatVector values, int @Nullable [] rows, int offset, int count, boolean isDictionary);

  /** Encodes and removes the buffered values, and adds their hashes to the sketches. */
  EncodedValues encodePage(ByteSink sink);

  /**
   * Writes the chunk's dictionary, prepares for the next chunk, and returns the dictionary's size.
   */
  int finishChunk(ByteSink sink);

  long getBufferedBytes();

  long getRetainedBytes();
}
