package io.crossdock.parquet.read;

import io.crossdock.parquet.format.LittleEndian;

/**
 * Consecutive whole pages of a column chunk. The array extends at least {@link
 * LittleEndian#PADDING_BYTES} beyond them.
 *
 * @param firstRow the index in the row group of the first row of the first data page
 */
public record PageRun(byte[] bytes, int offset, int length, int firstRow) {}
