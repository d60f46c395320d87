# A client's append failed a concurrent UPDATE

**Who found it.** An independent model-run test of table writes at 5caccb41.

**How it showed.** An `UPDATE` got 40001 at its commit after PyIceberg had appended a row.

**Cause.** Every client's commit was recorded as a rewrite, so that two upserts of one new key conflict.

**Fix.** An append is recorded in the new keyspace `last_external_appends`, which only clients' commits check. That needs cluster
version 5.

**Test.** `ExternalCommitTest.appendDoesNotFailAConcurrentUpdate`.
