# A view ignored the changes of a topic that was created again

**Who found it.** An independent model-run test of the core at 3466ec89.

**How it showed.** After `RESUME JOB ... SKIP MISSING OFFSETS`, a view of a source with a primary key kept its old rows through updates and deletions, without an error.

**Cause.** `KeyedUpsert` kept a stored change unless the new one had at least its offset. A new topic, or a truncated log, repeats offsets.

**Fix.** A change replaces one that an earlier checkpoint has stored. Offsets order only those of one checkpoint.
A first fix let every new change win, which failed `IncrementalViewTest`: it shuffles a checkpoint's batches and spills between them.

**Test.** `DeletedKeyErasureTest.laterChangeWinsWithALowerOffset`.
