# An inferred offset after GMT had the sign of POSIX

**Who found it.** An independent model-run test of clients and connectors at f0d47fe.

**How it showed.** `read_csv` read `10:00:00 GMT+02:00` as 12:00 UTC instead of 08:00.

**Cause.** A SQL literal counts such an offset to the west, and most programs that write files count it to the east.

**Fix.** Without `columns`, such a value in the sample is an error. A declared column, and a value after the sample, keep
PostgreSQL's reading.

**Test.** `FileDetectionTest.ambiguousZoneOffsetIsNotInferred`.
