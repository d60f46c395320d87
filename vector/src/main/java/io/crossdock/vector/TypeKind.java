package io.crossdock.vector;

/** A SQL type without its parameters. */
public enum TypeKind {
  /** The type of an untyped NULL. Every value is NULL. */
  UNKNOWN("unknown", PhysicalType.BOOLEAN),
  BOOLEAN("boolean", PhysicalType.BOOLEAN),
  SMALLINT("smallint", PhysicalType.INT),
  INTEGER("integer", PhysicalType.INT),
  BIGINT("bigint", PhysicalType.LONG),
  REAL("real", PhysicalType.DOUBLE),
  DOUBLE("double precision", PhysicalType.DOUBLE),
  /**
   * The unscaled value: 64 bits up to 18 digits, otherwise 128 bits. See also {@link
   * DataType#NUMERIC}.
   */
  NUMERIC("numeric", PhysicalType.INT128),
  /** UTF-8, ordered by unsigned bytes, which is code point order. */
  TEXT("text", PhysicalType.BYTES),
  BYTEA("bytea", PhysicalType.BYTES),
  /** UTF-8 JSON text. */
  JSON("json", PhysicalType.BYTES),
  /** UTF-8 JSON text, which input conversion normalizes. A file can hold any valid text. */
  JSONB("jsonb", PhysicalType.BYTES),
  /** The most and least significant 64 bits, ordered as an unsigned number. */
  UUID("uuid", PhysicalType.INT128),
  /** Days since 1970-01-01. */
  DATE("date", PhysicalType.INT),
  /** Microseconds since midnight. */
  TIME("time", PhysicalType.LONG),
  /** Microseconds since 1970-01-01 00:00:00, without a zone. */
  TIMESTAMP("timestamp", PhysicalType.LONG),
  /** Microseconds since 1970-01-01 00:00:00 UTC. */
  TIMESTAMPTZ("timestamptz", PhysicalType.LONG),
  /** Months and days in the high word, microseconds in the low word; see {@link Intervals}. */
  INTERVAL("interval", PhysicalType.INT128),
  ARRAY("array", PhysicalType.ARRAY),
  /** Stored as an array of (key, value) rows. */
  MAP("map", PhysicalType.ARRAY),
  ROW("row", PhysicalType.ROW);

  private final String sqlName;
  final PhysicalType widestPhysicalType;

  TypeKind(String sqlName, PhysicalType widestPhysicalType) {
    this.sqlName = sqlName;
    this.widestPhysicalType = widestPhysicalType;
  }

  public String getSqlName() {
    return sqlName;
  }
}
