# `INSERT` exchanged the fields of a reordered row

**Who found it.** An independent model-run test of clients and connectors at 3466ec89.

**How it showed.** `INSERT INTO t SELECT * FROM read_parquet(...)` stored a `ROW(b, a)` in a `ROW(a, b)` column with its values exchanged, whereas `add_files` matches names.

**Cause.** An assignment casts a row by position, and nothing compared the names.

**Fix.** An assignment is 42804 if the target has a field of the value at another position, at any depth. An explicit cast and `ROW(...)` stay positional.

**Test.** `FileLoadTest.reorderedRowFieldsAreNotAssignedByPosition`.

**Later.** `VALUES`, set operations, `CASE`, `coalesce`, arrays, `lag` and recursion gave the row the other names before that check. `Coercions.convertResult` now checks each conversion to a common result type. Comparisons stay positional (`extensions.slt`).
