package io.crossdock.sqltests.differential;

import java.util.Random;

/** The types of generated expressions. */
enum ValueType {
  INTEGER("integer", "0", "1", "2", "3", "5", "7", "-1", "-4", "12", "100"),
  BIGINT("bigint", "0", "1", "2", "3", "7", "-1", "4294967296", "-4294967297", "99"),
  NUMERIC("numeric(12,2)", "0", "1", "2.50", "-2.50", "0.01", "3", "7", "99999.99", "-0.75"),
  /** Extreme values, which are compared, grouped and summed but not multiplied. */
  WIDE(
      "numeric(36,2)",
      "0",
      "1",
      "2.5",
      "92233720368547758.08",
      "-92233720368547758.09",
      "9999999999999999999999999999999.99",
      "-9999999999999999999999999999999.99"),
  /** Unconstrained values. They are not divided, because the digits would depend on the scale. */
  QUOTIENT("numeric", "0", "1", "1.00", "2.5", "-0.75", "0.33333333333333333333", "1e-25"),
  /** Small multiples of 1/4, whose sums are exact in any order. */
  DOUBLE(
      "double precision",
      "0",
      "-0",
      "1",
      "2.5",
      "-2.5",
      "0.25",
      "3",
      "7",
      "1024",
      "NaN",
      "Infinity",
      "-Infinity"),
  TEXT(
      "text",
      "",
      "a",
      "A",
      "ab",
      "a b",
      "b%",
      "Zoë",
      "zoe",
      "ÉCOLE",
      "日本語",
      "😀",
      "a long common prefix 1",
      "a long common prefix 2"),
  DATE(
      "date",
      "1969-12-31",
      "1970-01-01",
      "2024-01-31",
      "2024-02-29",
      "2024-03-01",
      "2024-12-30",
      "2025-01-01"),
  TIMESTAMP(
      "timestamp",
      "1969-12-31 23:59:59.5",
      "1970-01-01",
      "2024-02-29",
      "2024-02-29 12:30",
      "2024-02-29 23:59:59.999999",
      "2024-03-01",
      "2025-01-01 00:00:01"),
  BOOLEAN("boolean", "true", "false");

  final String sqlName;
  private final String samples;

  ValueType(String sqlName, String... samples) {
    this.sqlName = sqlName;
    this.samples = String.join("|", samples);
  }

  /** Returns a typed constant, and sometimes NULL. */
  String createLiteral(Random random, double nullFraction) {
    String[] values = samples.split("\\|");
    String value = values[random.nextInt(values.length)];
    if (random.nextDouble() < nullFraction) {
      return "NULL::" + sqlName;
    }
    return this == INTEGER ? "(" + value + ")" : "'" + value + "'::" + sqlName;
  }
}
