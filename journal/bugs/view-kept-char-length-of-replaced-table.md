# A view kept the CHAR length of a replaced table

**Who found it.** An independent model-run test of reported leads at 5caccb41.

**How it showed.** After `CHAR(3)` became `CHAR(5)`, the view had `'UL |'` and its query `'UL   |'`.

**Cause.** The plan has the length as a constant, and the check of a new table version compared only the types.

**Fix.** The output fails, as for any other changed type.

**Test.** `TableViewTest.failsIfTheLengthOfACharChanges`.
