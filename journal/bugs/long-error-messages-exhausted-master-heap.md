# Long error messages exhausted a master's heap

**Who found it.** An independent model-run test of overload at 5caccb41.

**How it showed.** After some hundred errors that each quoted a value of 1 MB, a master of 512 MB exited. One error of 9 MB hid all earlier rows of `system.query_history`.

**Cause.** `StatementHistory` kept 5,000 messages of any length. `EventLog` stopped reading at the first file beyond its limit.

**Fix.** `QueryException` omits the middle of a message above 10,000 characters, which bounds every holder, and the histories keep 2,000. `EventLog` reads a bounded part of each file, so it omits an oversized row of an earlier release, and no other.

**Test.** `ClusterHistoryTest.truncatesLongErrorMessages` and `oversizedRowHidesNoOtherRow`.
