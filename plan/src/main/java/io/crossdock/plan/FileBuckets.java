package io.crossdock.plan;

import java.util.List;

/**
 * The data files of a scan by their Iceberg {@code bucket} partition of one column. A NULL is in
 * bucket 0.
 *
 * @param bucketCount the greatest common divisor of the bucket counts of the files' partition specs
 * @param files the minimum and the maximum of each are its bucket
 */
public record FileBuckets(int bucketCount, List<KeyBounds> files) {
  /**
   * Returns the buckets of the same hash modulo {@code divisor}, which must divide {@code
   * bucketCount}.
   */
  public List<KeyBounds> mergeBuckets(int divisor) {
    return files.stream()
        .map(file ->
            new KeyBounds(
                file.filePath(),
                file.rowCount(),
                file.minimum() % divisor,
                file.maximum() % divisor))
        .toList();
  }
}
