# Time travel showed rows before their commit

**Who found it.** The project's own record of known limits at 5caccb41.

**How it showed.** `FOR TIMESTAMP AS OF` a time between a transaction's last write and its commit returned that transaction's rows. A time between
its writes of two tables returned half of the transaction.

**Cause.** A version had the time at which its statement wrote the metadata file.

**Fix.** Each attempt of a commit writes one more version of every changed table, with one time for all of them, also in Iceberg's snapshot log.
A single statement that commits at once needs none. Storing the time in the log would save that write, but would be a new format, and other engines would
not see it. The cost is one metadata file per table for an explicit transaction, a query of several statements and a commit through the REST catalog.

**Test.** `TimeTravelTest.datesTheVersionsOfATransactionByItsCommit`.
