# An error table's reason quotes an erased looked-up row

**Who found it.** A model-run review of erasure.

**How it shows.** A view casts a looked-up column, and an event gets the reason `invalid input syntax for type integer: "zoe@example.com"`. After `DELETE` and `expire_snapshots` of the looked-up table, the error table still has the address.

**Cause.** The reason is a row of another table. Like a row that the view has computed from the lookup, it is written once, and nothing records which looked-up row it came from.

These options were compared by reading the code; none was built:

| Option | Problem |
| --- | --- |
| Clear the reasons of all outputs that look the table up, as for the [query history](errors-and-history-kept-erased-values.md) | Each erasure would change other roles' rows, also the reasons of late and undecodable events, by which they select what to send again. A retraction finds its error row by the reason |
| Remove only quoted text | Numbers are not quoted, and a function can have changed the value |
| Redact the expressions that read a looked-up column, as for another role's view | A redacted expression is not [deferred](invalid-joined-row-stopped-output.md), so one invalid row would stop the output again. Stored reasons stay |
| Record the looked-up table in each error row, and rewrite those rows | It is the complete fix, and needs a new column, the origin of each failed value, and a rewrite that stopped outputs and running checkpoints obey |

**Fix.** `LookupErrors` finds the stages with an expression that can fail on a looked-up column. Their reasons lose the quoted text, the numbers and what follows a colon, which leaves the kind of error.
It works on the message, so deferred errors stay deferred. The cost is that the events' own errors in such a stage lose their values too; the `payload` still has them.

**Test.** `ErrorTableDeletionTest.erasureOfALookedUpTableCoversTheReasonsThatQuoteIt`.
