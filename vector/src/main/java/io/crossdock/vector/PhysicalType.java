package io.crossdock.vector;

/** The in-memory representation of a type. Each has one {@link FlatVector} class. */
public enum PhysicalType {
  BOOLEAN(1),
  INT(Integer.BYTES),
  LONG(Long.BYTES),
  DOUBLE(Double.BYTES),
  INT128(2 * Long.BYTES),
  BYTES(2 * Integer.BYTES),
  ARRAY(2 * Integer.BYTES),
  ROW(1);

  /** The size of a row without its string data, elements and fields. */
  final int fixedBytes;

  PhysicalType(int fixedBytes) {
    this.fixedBytes = fixedBytes;
  }
}
