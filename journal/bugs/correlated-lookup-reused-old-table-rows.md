# A correlated subquery gave new events the result from an old version of its table

**Who found it.** An independent model-run test of views at 5caccb41.

**How it showed.** In a temporal join with a table, an order with the day of an earlier order got the rate that this one had found.

**Cause.** Such a subquery is evaluated for a domain, the distinct outer values. A stream kept the domain, so it looked up each value once.

**Fix.** The domain of a subquery with a lookup also has the checkpoint's id as a key, so each checkpoint looks up its own values. That is a new column in stored plans, and needs cluster version 5. The subquery's state now grows with the distinct values of each checkpoint instead of those of all time.
Revising the result when the table changes would have needed no new format, but it changes the rows of old events, and a sink that only appends could not have it.

**Test.** `TableReadsTest.looksUpTheTableForEachEvent` and `looksUpTheTableForEachEventOfASink`.
