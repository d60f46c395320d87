# One cluster per warehouse

## Problem

The log and Iceberg's metadata hold absolute locations. A copy of a stopped cluster's directory therefore started normally,
and its `DROP TABLE` and scheduled jobs deleted files of three of the original's tables.

## Options

These were compared by the cases that they detect; only the last was built.

| Option | Weakness |
| --- | --- |
| A cluster id in the log and in the warehouse | A copy has the same id |
| Comparing `--warehouse` with the tables' locations | Misses a copy that is configured with the same bucket |
| A token that changes at each start | The copy wins if it starts first, and has then damaged the original |
| The machine's own host name or the directory's inode | Changes at each restart of a container, or at a restore |
| A claim per master: cluster id, configured host, data directory and log index, plus the comparison of locations | Moving a master needs a manual step. Misses a copy with equal hosts and paths that starts before the original, which is what a restore looks like |

A master checks before its first write to the log, so a refused copy never reaches the claimed index. It already votes in
Raft meanwhile, so an outage of the blob store delays its readiness but costs no quorum. The override is the deletion of a
claim and not a flag, which would stay in a configuration file and be copied with it.
