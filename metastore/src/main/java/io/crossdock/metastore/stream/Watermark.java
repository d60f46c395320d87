package io.crossdock.metastore.stream;

/** A time that an output has reached, in microseconds. It never decreases. */
public record Watermark(long micros) {}
