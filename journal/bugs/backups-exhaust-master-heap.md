# Each backup retained heap, until the master exited

**Who found it.** An independent model-run test of load with faults at 5caccb41.

**How it showed.** A master of 512 MB exited during its 20th backup of 10 tables with 40 snapshots each.

**Cause.** Avro's fast reader caches a reader for each schema object in the shared `GenericData`, and the reader refers to its
key. Each manifest has its own schema object.

**Fix.** Backups, restores and manifest edits read Avro files through `AvroFiles`, which disables the fast reader.

**Test.** `AvroFilesTest`.
