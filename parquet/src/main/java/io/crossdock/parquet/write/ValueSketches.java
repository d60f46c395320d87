package io.crossdock.parquet.write;

import io.crossdock.parquet.format.BloomFilter;
import io.crossdock.plan.table.DistinctSketch;
import org.jspecify.annotations.Nullable;

/** The consumers of a column's value hashes: its distinct count, and the chunk's Bloom filter. */
final class ValueSketches {
  /** A smaller chunk is read as quickly as its filter. */
  private static final int MIN_BLOOM_VALUE_COUNT = 4096;

  /** A full row group of distinct values gets 8 bits each, for about 3% false positives. */
  private static final int MAX_BLOOM_BYTES = ParquetEncoder.ROW_GROUP_ROW_COUNT;

  private static final int MIN_BITS_PER_VALUE = 10;

  private final DistinctSketch fileSketch = new DistinctSketch();
  private DistinctSketch chunkSketch = new DistinctSketch();
  private @Nullable BloomFilter bloomFilter;
  private boolean allowsBloomFilters = true;

  void disableBloomFilters() {
    allowsBloomFilters = false;
  }

  /** Gives the chunk a filter if its first page is large. Called before any hash is added. */
  void requestBloomFilter(int pageValueCount) {
    if (allowsBloomFilters && pageValueCount >= MIN_BLOOM_VALUE_COUNT) {
      bloomFilter = new BloomFilter(MAX_BLOOM_BYTES);
    }
  }

  void addHashes(long[] hashes, int count) {
    chunkSketch.addHashes(hashes, count);
    if (bloomFilter != null) {
      bloomFilter.addHashes(hashes, count);
    }
  }

  /** Returns the chunk's filter, if it has one. */
  @Nullable BloomFilter finishChunk() {
    BloomFilter filter = bloomFilter;
    if (filter != null) {
      filter.shrink(chunkSketch.estimateDistinctCount() * MIN_BITS_PER_VALUE);
    }
    fileSketch.mergeRegisters(chunkSketch.getRegisters());
    chunkSketch = new DistinctSketch();
    bloomFilter = null;
    return filter;
  }

  byte[] getFileRegisters() {
    return fileSketch.getRegisters();
  }

  long getRetainedBytes() {
    return bloomFilter == null ? 0 : bloomFilter.getSizeBytes();
  }
}
