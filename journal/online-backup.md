# Online backup

## Problem

A backup stopped every node, copied the whole warehouse, and could be restored only to its original paths.

## Which files

One log index is a consistent moment: a checkpoint commits its offsets, state and tables in one entry. A statement's ordinary pin keeps that index's files.

| Option | Verdict |
| --- | --- |
| Copy a listing of the warehouse | It omits files inside checkpoint packs and races with their unpacking. It also copies later checkpoints' files, whose names a restored stream uses again |
| One visitor per stored record type | Every new record that names a file would silently be missing from backups |
| Every stored string that starts with the warehouse's location, and Iceberg's references from there | Chosen. The same traversal rewrites the locations in a restore |

A missing file fails the backup if [a restored cluster needs it](bugs/backup-succeeded-without-needed-files.md). Older versions can name expired snapshots, so other missing files are skipped.
A backup also fails if its master was fenced meanwhile, because its pin may then have been ignored.

The first version assumed that the ordinary pin suffices. It keeps only what becomes garbage later, but a running job or a view over tables can need a version that already is.
If that job ended during the copy, the backup silently lacked the version. The entry that selects the moment now also copies the jobs' pins.

## Another location

| Option | Verdict |
| --- | --- |
| Map the old prefix to the new one in the blob store client | Spark and PyIceberg would read the original's files |
| Rewrite the metadata | Chosen. Deletion vector footers go first, then manifests, then their lists, because each records the sizes of the former |

A rewritten `metadata.json` loses the checksum in its name until the table's next commit. Keeping it would make each name depend on the rewritten names of all its restore points.

## Filling the log

Each master could write the same Raft snapshot to its disk. A master that later loses its disk would then restore the old catalog again, and one without the option would skip its part of the copy.
Instead the leader logs the manifest's name, copies, and commits the catalog. One entry was [too small](bugs/backup-of-full-catalog-does-not-restore.md) for that.
The backup's masters are restored as fenced, so that the ordinary recovery adopts their jobs and drops their temporary tables.
The first restore by `cluster start` locked its user out, because it kept the admin's old password. The admin now gets the configured one.

## Measurement

During the [second loaded run](master-changes.md#under-load), a backup copied 883 of its 1,160 files (68 MB) in 1.7 s, and a second cluster started from it in 10.8 s. Once both had read all 800,000 events,
their three views and the sink's table had equal row counts and checksums. All locations were directories.

One incremental backup of each [independent run](master-changes.md#independent-runs) was restored while Kafka was frozen. Transactions were whole, and the counts in views and sink tables matched their offsets.
With Kafka running again, the joins equalled their batch queries. Kafka sinks failed as documented, because the original had published since.

| Store | Copies at once | Backup | Restore |
| --- | --- | --- | --- |
| Local | 4 | 1,702 files in 2.2 s | 2,733 files in 13 s |
| Garage, with 0.9 s per write | 4 | 153 to 187 s each; the last had 2,109 files | 2,109 files in 103 s |
| Garage | 32 small or 4 large | 3,389 files in 89 s; 2,113 in 73 s | 5,270 files in 202 s, including a build |

The machine's load differed between the rows. A backup that outlasts a drain's timeout is interrupted. Backups of gigabytes are untested.
