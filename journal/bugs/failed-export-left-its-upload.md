# The export of a failed master left its upload

**Who found it.** The project's own record of known limits.

**How it showed.** A master that died during `COPY TO` left a multipart upload, or a hidden temporary file, with the exported rows.

**Cause.** The garbage collector aborts uploads by directory. An export's directory also has those of other programs.

**Fix.** The master logs the upload's id in the keyspace `export_uploads`, and the leader aborts that upload when the master's
incarnation ends. Aborting by key was rejected, because it would fail a repeated export. The cost is two log entries per export, and
that an export fails if its master is declared dead during a pause.

**Test.** `GarbageCollectorTest.abortsOnlyTheExportOfAFailedMaster`.
