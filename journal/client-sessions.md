# Batches of inserts, savepoints and temporary tables

## Batches of inserts

pandas' `to_sql` through psycopg 3 sends one `INSERT` per row. Each was a job with its own file: 2,000 rows took 109 s at `6420d16`.

The master now evaluates such a statement itself and buffers the rows until another kind of statement or the commit. With one master and
two workers on a heavily loaded machine, three runs of 2,000 rows of three columns took 1.06, 0.84 and 0.88 s, and each wrote one
file. 30,000 wider rows took 8.7 s and wrote four files. Each statement is still planned separately.

Merging the pipelined messages in the frontend was not built: it would not help a driver that waits for each reply.

## Savepoints

A transaction is a list of staged changes, so a savepoint is a position in that list. The metadata files that a rollback deletes are
not a suffix of those written, though: after a concurrent commit, a change from before the savepoint prepares new files. They
are therefore recorded by the index of their change.

## Temporary tables

They are ordinary tables in a schema of the session, so writes, rollbacks and garbage collection need no second implementation. The
cost is a commit to the masters' log and the blob store for each write. A catalog in the session's memory was not built.
