package io.crossdock.vector.encoding;

/** The parts of a block that a {@link BlockEncoder} compresses. */
public enum BlockCompression {
  NONE,
  /** Strings shrink by far more bytes per nanosecond than integers do. */
  STRINGS,
  ALL
}
