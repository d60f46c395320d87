# A time range was inferred as a zone offset

**Who found it.** An independent model-run test of clients and connectors at f0d47fe.

**How it showed.** `read_csv` read the delivery window `15.03.2026 10:00-12:00` as the instant 22:00 UTC.

**Cause.** Inference accepted whatever a `TIMESTAMPTZ` literal accepts.

**Fix.** Without `columns`, it is an error if every sampled value of a column ends with two ascending times without seconds.

**Test.** `FileDetectionTest.ambiguousZoneOffsetIsNotInferred`.
