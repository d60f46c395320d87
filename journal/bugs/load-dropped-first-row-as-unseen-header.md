# A load dropped a first row that had the types of a header

**Who found it.** The project's list of known issues, and an independent model-run test at 5caccb41.

**How it showed.** `INSERT INTO hubs SELECT * FROM read_csv(...)` of `Kiel,pending` above `Ulm,5` and `Jena,7` stored two rows.

**Cause.** The bytes cannot tell such a row from a header. A query shows the wrong names, but a load by position never does.

**Fix.** Where the names are hidden, a detected header needs a confirmation. With declared columns, `HeaderDetector` requires one of their names.
In a write or under a column alias list, `DetectedHeaders` requires one that the statement or its target has. Otherwise the statement is 22P04.
Cost: such a load of a file with only other names needs `header => true`. A query that reads no column, such as `count(*)`, still relies on the types.

**Test.** `FileLoadTest.detectedHeaderWhoseNamesAreNeverSeenNeedsAnOption` and `nameInStatementOrTargetConfirmsDetectedHeader`.
