package io.crossdock.metastore.stream;

/** The event time, in microseconds, before which an output expects no further event. */
public record Watermark(long micros) {}
