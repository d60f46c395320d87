package io.crossdock.worker;

/** The partitions or key ranges from {@code first} to before {@code end}. */
record PartitionRange(int first, int end) {}
