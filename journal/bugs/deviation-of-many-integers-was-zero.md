# The variance or deviation of more than a million integers could be 0

**Who found it.** The first run of the `kernels` workload, which compares every answer with DuckDB's, at 75268793.

**How it showed.** `stddev` of 2.8 million integers from 1 to 40,000 returned 0 instead of 11,542. `variance` and the other spellings, on integers and on
`numeric(p, s)`, had the same fault. Floating-point inputs did not.

**Cause.** `MomentEstimator` has a fast path for sums that are exact in double-double arithmetic. A sum whose bins have carried is estimated as NaN. The path
tested only the sum of squares for that. When only the sum of values had carried, which takes at least 2^20 rows in a group, the NaN passed a test `> limit`, and its cast to `long` was 0.

**Fix.** The test is `!(spread <= limit)`, so NaN takes the exact path. Stored states were right. A view corrects such a group at its next change; a table or sink keeps the 0.

**Test.** `DigitSplitterTest.computesTheDeviationWhenOnlyTheSumOfValuesHasCarries`.
