# A DELETE made the sink of truncated rows count again

**Who found it.** An independent model-run test of the fix of [the duplicate check](duplicate-sink-check-bypassed.md). No release has it.

**How it showed.** A sink was dropped, its table truncated, and the topic replayed by another sink. After any rewrite of the table,
`resume` was refused as ambiguous, and a sink with another filter as a repetition of the first one.

**Cause.** The record of the first sink was ignored only until the table's next rewrite, which includes `UPDATE` and `DELETE`.

**Fix.** Only a rollback or a replacement of the table makes the record count again. The master log has the keyspace `last_rollbacks`.

**Test.** `StreamHistoryTest.ignoresSinkOfTruncatedRowsAfterARewrite`.
