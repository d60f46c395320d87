# An overridden JSON member rejected its event

**Who found it.** An independent model-run test of streams at 39e6f95.

**How it showed.** `{"ID": "a-17", "id": 1}` and `{"id": "unknown", "id": 2}` were error rows for an `INTEGER` column.

**Cause.** Each member was converted when it was met, and a failure ended the record.

**Fix.** After a failure, `JsonDecoder` finds the members that count and converts only those. A nested object is always scanned
before it is converted. So an invalid record and each `ROW` value are scanned twice; this was not timed.

**Test.** `JsonDecoderTest.decodesARecordOrGivesTheReason`.
