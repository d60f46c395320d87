# A Debezium number counted in the session's zone

**Who found it.** A model-run review of the documented defaults of 75268793.

**How it showed.** Under `Europe/Berlin`, epoch milliseconds in a `TIMESTAMPTZ` column were an hour early.

**Cause.** Without a schema, a database's `timestamp` and an integer column give the same JSON.

**Fix.** Outside UTC, creating such a source, adding such a column or setting its unit needs `numeric_time_zone`.

**Test.** `CompactedTopicTest.numberOfDebeziumNeedsItsZoneOutsideUtc`.
