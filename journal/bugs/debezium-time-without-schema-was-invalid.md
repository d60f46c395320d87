# Debezium's times and intervals were invalid without a schema

**Who found it.** An independent model-run test of reports at 5caccb41.

**How it showed.** `SELECT` omitted each row with a `TIME` or `INTERVAL` column, whatever the source's `timestamp_unit`.

**Cause.** The units converted numbers only to timestamps.

**Fix.** They convert them to these types too. An inherited unit can be wrong, so it is refused for a time in the day's first thousandth, and for an interval unless it is Debezium's microseconds.

**Test.** `ChangeSourceTest.unitsConvertTimesAndIntervals`.
