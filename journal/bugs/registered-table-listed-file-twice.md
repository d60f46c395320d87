# A registered table that listed a file twice gave wrong row changes

**Who found it.** An independent model-run test of the dependencies at 39e6f95.

**How it showed.** An `UPDATE` of 2 of 4 rows left 6 rows.

**Cause.** Row changes and deletion vectors identify a data file by its location.

**Fix.** `register_table` refuses such a snapshot with 0A000.

**Test.** `DamagedMetadataTest.refusesToRegisterATableThatListsAFileTwice`.
