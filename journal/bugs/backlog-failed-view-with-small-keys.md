# A large insert failed a top-N view with a false 54000

**Who found it.** An independent model-run stress test at 5caccb41.

**How it showed.** After 800,000 rows in one `INSERT`, a view with keys of under 40 KB failed because one key exceeded 6 MB, also after `RESUME JOB`.

**Cause.** The buffer of a recomputation keeps its arrays between intervals of keys, and the estimate charged that capacity to the first key of the next
interval.

**Fix.** `WeightedRows.estimateLastKeyBytes` adds the sizes of the key's own rows.

**Test.** `WeightedRowsTest.sizeOfAKeyExcludesTheArraysOfClearedRows`.
