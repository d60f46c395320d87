package io.crossdock.exchange;

/**
 * A verified block, in a range of {@code bytes} that {@link BlockDecoder} can read. The bytes never
 * change.
 */
record Block(int partition, byte[] bytes, int offset, int length) {}
