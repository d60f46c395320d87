# A view committed a large table change before its readers

**Who found it.** An independent model-run test of the life cycle of streams at 5caccb41.

**How it showed.** After an `INSERT` of over 64 MB, one query saw a view's count at 100,000 and its reader's at 0.

**Cause.** Such a change ran beside the job's checkpoints, in a step that has no edges to the readers.

**Fix.** After its first scan, a view with running readers, or with both tables and views as inputs, takes the change in the job's checkpoint. The job's other outputs wait for it.

**Test.** `StateRewritesTest`.
