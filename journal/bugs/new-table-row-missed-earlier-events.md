# A new table row got a count of 0 from a correlated subquery over a source

**Who found it.** An independent model-run test of views at 5caccb41.

**How it showed.** A weight class that was inserted after 3 parcels appeared as `(30, 0)` instead of `(30, 3)`.

**Cause.** The domain of the subquery is a second scan of the table. The outer scan read the table's changes, and the copy stayed a lookup.

**Fix.** `StreamDomains` marks the copies, and `TableReads` gives each the mode of its original.

**Test.** `TableReadsTest.revisesRowsWhenTheTableChanges`.
