# A client's replacement rounded NUMERIC values

**Who found it.** An independent model-run test of known risks at 5caccb41.

**How it showed.** After Spark's `CREATE OR REPLACE TABLE t AS SELECT * FROM t`, 1e-25 was 0.

**Cause.** The refusal of rewrites of a `NUMERIC` without a scale applied only to commits that remove files, and a replacement
lists none.

**Fix.** It also applies to a replacement that adds rows, if the old table has rows.

**Test.** `ExternalCommitTest.replacementDoesNotRoundNumericValues`.
