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

## A copy that lacks an acknowledged write

With a renewal every 10 s, a copy started without the writes of those seconds if the original stopped before its next renewal. It then aborted
their write intents, which deleted their files. The copy reads only its log and the warehouse, so the warehouse must change before each acknowledgement.

| Option | Result |
| --- | --- |
| Look for newer table metadata at the start | Misses users, grants and jobs, and cannot tell a commit from a failed attempt |
| Store the log index, which needs no second log entry | A refused copy's elections advance its index until it passes |
| Overwrite the claim with a new generation | Built first. A delayed duplicate of an earlier PUT can revert it, and a full disk has no block for it |
| Create the empty file `_owner/N.generation` | Chosen. The leader deletes all but the highest |

Concurrent commits of a master share one renewal: a lookup, a log entry and a write. A master reuses a generation that another has logged
since the commit, so masters do not conflict repeatedly. The garbage collector also requests a renewal, so that a copy does not start with a
checkpoint whose files are deleted. That adds up to one PUT per second. It proceeds after a failed renewal, because only deletions free a full warehouse.

Single-row inserts on three masters with a local warehouse, in three alternating runs on a busy machine. S3 was not measured.

| | 20858241 | With the renewal |
| --- | --- | --- |
| Median of 80 inserts of one client | 59, 60, 54 ms | 83, 64, 58 ms |
| Inserts per second of eight clients | 51, 53, 69 | 46, 50, 69 |

Earlier, a commit was acknowledged after 3 s in an outage of the warehouse. That would leave the same loss, so it now reports 40003 after a timeout. It still takes effect at once.

The first version had a timeout of 30 s and failed the fault suite: 9 commits reported 40003 while one Garage node was paused. Each request can then take 3 s,
and a renewal made six in series after the start of a lease of 15 s, so by that calculation none could succeed. It now reads the claims concurrently and looks up the marker
first, which leaves three. Above about 5 s per request, commits still could not be confirmed; the next section fixes that.

`BackupTest` used to expect the refusal of an exact copy of a stopped cluster, which [no program can tell from a restore](limits/storage.md#a-copy-of-a-cluster-that-starts-first).
It now expects the refusal of a copy that lacks an insert. Its first version passed without the fix, because a periodic renewal fell between the copy and the kill.

## Confirmation at any request latency

A confirmation required a valid lease after the write, so it failed above 5 s per request, where the guarantee allows 30 s. Only the last option was built.

| Option | Assessment |
| --- | --- |
| A longer lease | It needs 90 s, and the takeover delay must exceed it, so every reboot would cost 2 minutes |
| Read the claims again after the write | Both logs advance from generation N to N + 1, so neither can tell the other's claim from its own |
| The copy skips many generations, and checks again after its claim | A refused copy has then fenced the original, and its own log passes the next check |
| The copy writes `ID.takeover` and checks again; an original without a lease lists those files after its write | Chosen. Each side writes before it reads, so one of them detects the other. A refused copy deletes its file and has logged nothing |

With a valid lease a commit makes the same requests as before; without one it makes one more. An expired lease is not extended while another log's intent exists.
Otherwise a resumed original would log generations faster than its copy, and displace it. A copy that crashes after its intent leaves the file, which
[expires](bugs/leftover-takeover-file-blocked-commits.md). The timeout is 6 minutes, which is two renewals of six requests of 30 s.
