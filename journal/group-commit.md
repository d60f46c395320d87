# Group commit of small inserts

## Problem

100 clients inserted 23 to 34 single rows per second into one table. Each insert logged an intent, ran a job, wrote a data file and
metadata files, swapped the table's version, and renewed the warehouse generation. The swaps of one table are serial, and take about 40 ms each.

## Options

These were compared by reasoning.

| Option | Against |
| --- | --- |
| Each statement writes its file, and only the version is shared | 500 jobs and 500 files per second |
| Rows go into the masters' log, and scans merge them | The fastest, but Iceberg readers would miss acknowledged rows, and every scan, change and erasure would need a second path |
| **Transactions that consist only of buffered rows share one ordinary transaction** | Only clients with the same role and settings share it |

A group is one role's transaction, so no privilege or conflict check was changed or copied. If it fails, each member commits alone, which
attributes the error. Only an unknown outcome is passed to all. There is no timer: a group collects members while its predecessor commits.

## Result

`scripts/benchmark-clients.py` on 4 shared vCPUs, one master and a local warehouse. Each figure is one run of 6 to 10 s.

| Inserts per second | Literals | Prepared |
| --- | --- | --- |
| Before | 23; 34 | 31; 23 |
| After, on a master that had run lookups | 1,060 | 1,154 |
| After, on a new master, at a load average of 33 | 529; 814 | 759; 845 |
| The same at a load average of 94 | 189; 302 | 285; 248 |

In the third row, 411 jobs wrote about 24,000 rows. The master then used half of the 4 vCPUs: about a third for planning the single statements, and
a fifth for the JIT compiler. With 100 clients and two alternating groups, the limit is 50 rows per commit time, or 1,250 per second at 40 ms.
Three masters and S3 were not measured. Groups of different masters take turns through the [commit tickets](table-commits.md).

## Mistakes and limits

- Statements with literals were first buffered only if their plan was a bare `Values` node, to keep large values off the master. It never is
  one, and constant folding computes those values on the master anyway.
- A cancelled group first left the queue at once. Its other members then formed groups without a predecessor, which competed with the running commit.
- A session with `SET ROLE` or temporary tables commits alone.
- An insert with literals inside a transaction block is still written at once. Buffering it would move its write errors to a later statement.
