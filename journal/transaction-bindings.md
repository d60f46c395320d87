# Binding staged changes to objects

## Problem

A staged change is a function that runs again on each newer snapshot. It resolved its names again, so an uncommitted
`DROP TABLE orders` dropped the table that another session had since created under that name.

## Options

These were compared by reading the code; only the last was built.

| Option | Weakness |
| --- | --- |
| Fail whenever a key that was read has changed | DDL on a sink's table would conflict with every checkpoint |
| Resolve ids in each statement's code | Every kind of statement, also a future one, must remember to |
| Record the ids that a change resolves, and compare them at each repetition | `CREATE ... IF NOT EXISTS` needs an exception |

The first form of that exception required the original names to be resolved again, and gave a false 40001: a creation that
is skipped never reads its schema. It now rejects only a name that resolves to another id.

Ids do not protect rows: a transaction that copies a table and then truncates it would discard a concurrent insert. So a
statement that discards all rows also checks the version that the transaction first saw.

## REPEATABLE READ

Only the relations and schemas come from the fixed snapshot. A wholly fixed snapshot would lack the transaction's own write
intents, and would delay a revocation. The pin is a log index and not a list of table versions, because masters exchange their
pins four times a second. It therefore delays all file deletion, which the idle timeout bounds for an abandoned transaction.
