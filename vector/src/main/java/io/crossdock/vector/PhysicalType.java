package io.crossdock.vector;

/** The in-memory representation of a type. Each has one {@link FlatVector} class. */
public enum PhysicalType {
  BOOLEAN,
  INT,
  LONG,
  DOUBLE,
  INT128,
  BYTES,
  ARRAY,
  ROW
}
