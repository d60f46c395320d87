# A stream's error quoted a table that its owner may not read

**Who found it.** An independent model-run test of access control at 39e6f95.

**How it showed.** After `SELECT` on a joined table was revoked, the view failed with a conversion error that quoted a later row
of that table.

**Cause.** Privileges were checked at the commit of a checkpoint, but the workers load the next version of a joined table before
that.

**Fix.** `JoinedTableTracker` checks the privileges in the snapshot from which it takes the tables.

**Test.** `JoinedTableTrackerTest`.
