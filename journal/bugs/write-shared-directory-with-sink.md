# A statement could share its directory with a sink's checkpoint

**Who found it.** A model-run review of the code, shortly after 5caccb41.

**How it showed.** It was not run on processes. With the masters `m` and `m-1`, the write `m-1-2-3` and checkpoint 3 of the sink `m-1-2` both used `data/m-1-2-3` of their table. An abort of either deletes that directory.

**Cause.** Job ids are unique, but a job id with a further number is not.

**Fix.** The directory of a statement ends with `.write`. A sink recognizes its own directories by their whole name instead of a prefix. Restricting the names of masters would have stopped existing clusters.

**Test.** `TableMaintenanceTest.writesToNoDirectoryThatASinkCanHave`.
