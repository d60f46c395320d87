package io.crossdock.connectors.parquet;

import io.crossdock.parquet.format.ColumnBounds;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue.LongValue;
import java.util.List;

/**
 * A column chunk in encodings that give random access to rows. Immutable. A block is the {@link
 * RowBatch#MAX_ROW_COUNT} rows that a scan processes together.
 */
record CachedColumn(List<Block> blocks, long sizeBytes) {
  /** The rows of one block. */
  sealed interface Block {}

  /** Integers that are not NULL, as their bit-packed differences from {@code min}. */
  record PackedBlock(byte[] bytes, int bitWidth, long min, long max) implements Block {}

  /** Indexes into a dictionary that the blocks share. */
  record DictionaryBlock(PackedBlock indexes, FlatVector dictionary) implements Block {}

  /** The {@code valueCount} rows that are not NULL, and their values. */
  record SparseBlock(int valueCount, PackedBlock rows, Block values) implements Block {}

  /** Any other values, in the exchange encoding. */
  record ExchangeBlock(byte[] bytes) implements Block {}

  ColumnBounds getBlockBounds(int blockIndex) {
    return blocks.get(blockIndex) instanceof PackedBlock packed
        ? new ColumnBounds(new LongValue(packed.min()), new LongValue(packed.max()), false, true)
        : ColumnBounds.UNKNOWN;
  }
}
