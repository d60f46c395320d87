# Erased values stayed in the manifests of uncommitted attempts

**Who found it.** An independent model-run test of access control and erasure at 39e6f95.

**How it showed.** After inserts beside a sink, `DELETE` and `expire_snapshots`, about 60 manifests still had the erased
value as a bound.

**Cause.** A checkpoint that loses a conflict or is aborted, and the transaction of a failed master, leave their metadata.
The expiry deleted only their JSON files, and only those with an earlier version number.

**Fix.** The expiry lists the metadata directory before it writes, and also deletes every Avro file that no snapshot has, and
every version that is no restore point. This needs no minimum age: an attempt that wrote a listed file has an earlier base,
and must prepare new files if the expiry commits. The call reads the manifest list of each snapshot.

**Test.** `TableHistoryTest.expiryDeletesTheMetadataOfUncommittedAttempts`.
