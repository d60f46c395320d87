package io.crossdock.connectors.cache;

/** A range of a blob, and the array that receives it from index 0 on. */
public record RangeRead(long offset, int length, byte[] destination) {
  public long getEnd() {
    return offset + length;
  }
}
