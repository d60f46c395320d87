# A view committed a large table change before its readers

**Who found it.** An independent model-run test of the life cycle of streams at 5caccb41.

**How it showed.** After an `INSERT` of over 64 MB, one query saw a view's count at 100,000 and its reader's at 0.

**Cause.** Such a change ran beside the job's checkpoints, in a step that has no edges to the readers.

**Fix.** After its first scan, a view with running readers, or with both tables and views as inputs, takes the change in the job's checkpoint. The job's other outputs wait for it.

**Test.** `StateRewritesTest`.

## The first scan

A first scan of over 8 MB still committed alone, so a new reader showed the result of an empty view beside the filled one. Taking it into the checkpoint would stop the job's other outputs for the whole history.
Instead, the view's readers, which are new too, run in the same step, with edges between them. A reader can then have no task of its own, so the commit ends the rewrite of every output, not of each acknowledging task.
Before cluster version 5, and for a reader whose lookups cannot be deferred, the scan is part of a checkpoint. `TableViewTest.largeFirstScanCommitsWithItsReaders` tests it.
