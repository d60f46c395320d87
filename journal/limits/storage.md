# Limits of storage, import and erasure

Each section is a model-labelled decision on a sentence of the manual that narrows a promise.

## Input that changes without an error

Partly restored. `COPY` now loads PostgreSQL's rows or fails, so it no longer removes spaces, skips a title or chooses a date order in a file
that PostgreSQL would load. `read_csv` keeps these rules, because reading files as people save them is its purpose. It skips a title only on
evidence in the file, and a value that contradicts the date order is an error. Names with `_` or `.` are the markers and uncommitted output of Spark and
Hadoop, so reading them would return rows that were never committed; a path that spells the name reads it. Microseconds are the
precision of the SQL types, and `DOUBLE PRECISION` is the type that PostgreSQL's `UNION` gives such numbers. Both show in the result's type, and the
files stay unchanged.

## Durability needs a majority of master disks and the blob store

Kept. The promise covers the crash of any single worker or master, and that leaves both conditions true. A log that acknowledges at a majority
cannot survive the loss of that majority's disks. The local cluster's directory store syncs each file before its rename and the directory
afterwards, so it loses data only with the machine's disk. That the suite cannot cut power is a limit of the test, not of the promise; the runs with power loss are in
[separate machines](../separate-machines.md).

## Overwrites and drops discard rows

Kept. An overwrite that has not read its target is serializable after a concurrent write, with the result that PostgreSQL's `TRUNCATE` has after it waits for that
write's lock. The earlier rows stay in the previous snapshot. If the transaction did read the target, it fails with 40001; the holes in that check were bugs, and
[are fixed](../bugs/discard-check-missed-reads.md). Replacing the whole table is also the meaning of `INSERT OVERWRITE` without a partition clause in Spark's default
mode. `DROP TABLE` and `DROP SINK` delete the object that the user names with its parts, as in PostgreSQL, and an error table is a part of its sink.

## No online backup

Kept. It is a missing feature, and loses nothing that was acknowledged. A restore whose log and warehouse are from different moments is refused at the start in both
directions: [an older log](../bugs/copy-of-cluster-deleted-original-files.md), and [a newer one](../bugs/newer-log-runs-on-restored-warehouse.md) that refers to missing tables.

## A copy of a cluster that starts first

Narrowed to the case that no program can decide. A copy is refused once the original has started or renewed its claim, and a suspended original
[exits](../bugs/paused-original-ran-beside-its-copy.md) if its copy has started. What remains is a stopped original whose copy starts with the same host names, paths and warehouse.

Take two histories: the operator restores a backup that was just made, or starts that backup while the original directories still exist elsewhere. The starting master reads the
same log, settings and warehouse in both, and no other process runs that it could ask. It must start in the first, so it starts in the second. A machine or inode identity does not
separate them, because a restore may use a new machine and a cloned volume keeps both. A confirmation flag would be given in both. The copy has every acknowledged write and
becomes the cluster, and the original is then refused, so files are deleted only by statements sent to the copy.

## Results in other engines

Restored, except for `NUMERIC`. Tables' old UUID files are [rewritten](../bugs/old-objects-kept-fixed-bugs.md), and a reader's lease
[outlasts its master](../bugs/master-failure-ended-reader-leases.md). A scan that is longer than the configurable lease fails with an explicit error, because the REST protocol does not report its end.
Iceberg's decimals have a fixed scale and at most 38 digits, so no Iceberg number holds every `NUMERIC` without a precision. Only digits beyond the 20th
fraction digit are rounded, the other engine sees the type `decimal(38, 20)`, and Crossdock keeps the exact value. `NUMERIC(p, s)` is exact everywhere.

## What erasure leaves

Restored for dropped columns, disk caches, and the partial files of workers and masters. Two sentences are kept. Deleted rows stay readable until their snapshots
expire, which is time travel, and `expire_snapshots` ends it at once. Adopted files belong to another program, whose own tables would lose data if Crossdock deleted them.

## Garage needs `sync` after its first start

Kept. The files are Garage's own, on machines that Crossdock reaches only through the S3 API, which cannot sync them. Where Crossdock starts Garage, it syncs them
itself and sets `metadata_fsync` and `data_fsync`. The manual now names those two settings too.

## Leaked files and logs

Restored for the leaks that grow without a user's action: streams [delete](../bugs/uncommitted-metadata-accumulated.md) the manifests of aborted checkpoints. The leader also
[aborts](../bugs/failed-export-left-its-upload.md) the upload of a failed master's `COPY TO`. A few KB per open transaction of a failed master stay in a table without a stream until
`expire_snapshots`. A `REPEATABLE READ` transaction may still read any table of its snapshot, so it must delay deletions, as it delays PostgreSQL's vacuum.
Nodes log to standard error, whose rotation belongs to their supervisor. The local cluster appends it to files that it does not rotate.

## Missing manifest lists in the garbage collector's log

Not reproduced. The source has two paths to that message after a master's pause. A former leader's attempt can still hold a version that has since been released and deleted. And the pins of a master
that is declared dead do not count, so it can rejoin with a pin on a deleted version; its statement then gets 58030 if it needs a deleted file. In both, the read fails before the attempt deletes
anything, and only replaced versions are ever garbage, so no current or retained snapshot is affected.
