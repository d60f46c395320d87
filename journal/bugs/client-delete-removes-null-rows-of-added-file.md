# A client's delete removed the NULL rows of an added file

**Who found it.** An independent model-run test of table writes at 5caccb41.

**How it showed.** After `add_files` of a file with two dates of 2020 and two NULLs, `DELETE ... WHERE delivered < '2021-01-01'`
of Spark or PyIceberg emptied the table.

**Cause.** `add_files` stored a column's bounds, but its NULL count only if that was 0. Both clients take a missing count for 0
when they decide that a whole file matches.

**Fix.** `add_files` stores the footer's count, or else no bounds. A commit that removes a file with bounds and no count is
refused once: it instead adds the counts to all such entries of the table, which reads the footer of each. The first attempt
replied with 409, but Iceberg's Java library remembers the files that a filter selected, and removed them in its retry. The status
is therefore 400.

A client that selected its files before another client's repair got 409 from its requirement, and removed them in its retry too. So a
removal never gets 409 while the table lacks counts, or if its snapshot precedes the repair, whose sequence number a table property records.

**Test.** `ExternalCommitTest.filterDoesNotSelectAnAddedFileWithNullsAsAWhole` and
`completesTheNullCountsOfExistingManifestsBeforeItRemovesAFile`, and for the retry `deleteIsNotRetriedWithFilesThatItSelectedBeforeARepair`.
