# A rename made a view read its first table again

**Who found it.** An independent model-run test of views at 5caccb41.

**How it showed.** A table was exchanged for a new one and later renamed. The view returned to the rows of the old table, or failed if that was dropped.

**Cause.** While a name was unused, an output read the table that had the name at its creation.

**Fix.** `Relations.LAST_HOLDERS` records which relation last lost each name that a stream reads. Scans, privilege checks, `RESTRICT` and column changes all use it. Updating the output instead would restart its job at each exchange. The keyspace needs format 5.

**Test.** `OutputBindingTest.viewFollowsTheTableThatLastHadTheName`.
