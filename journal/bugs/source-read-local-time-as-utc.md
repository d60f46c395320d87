# A source read a local time as UTC

**Who found it.** An independent model-run test of a user's workflows at 5caccb41.

**How it showed.** In Europe/Berlin, `2026-03-15 23:30:00` was one instant as a literal and in `COPY`, and an hour later in a source.

**Cause.** `JsonOptions` fixed UTC for sources.

**Fix.** `CREATE SOURCE` stores the session's zone in an internal option. It also applies to `startup_timestamp`, and to the local timestamps of Avro and Debezium in a `TIMESTAMPTZ` column.
The option is stored only with cluster version 5, because an earlier worker ignores it. A stored source keeps UTC. Outside UTC, a time without an offset misses the JSON decoder's fast path.

Debezium's JSON without a schema has such a time as a number, which was still read as UTC. `LocalTimestamps` gives it the type that a schema would. A number that a schema declares as an integer stays UTC.

**Test.** `ChangeSourceTest.timeWithoutOffsetIsInTheZoneOfTheCreatingSession`.
