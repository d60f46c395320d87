# `startup_mode = 'latest'` moved until the commit

**Who found it.** An independent model-run test of streams at 39e6f95.

**How it showed.** In a transaction, the events between `CREATE SOURCE` and the last statement reached no view and no query.

**Cause.** A transaction applies its staged statements again to newer snapshots, and each application asked Kafka for the
offsets again.

**Fix.** `StagedStatement` keeps what a statement takes from outside the metadata: startup offsets, start offsets, the result of
`SKIP MISSING OFFSETS`, ids and new tables. A repeated application therefore also leaves no unused table directory.

**Test.** `StreamHistoryTest.resolvesLatestOffsetsOncePerStatement`.
