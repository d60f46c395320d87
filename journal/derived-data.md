# Derived data

## Problem

30 TB on 200 workers of 32 cores is 170 million rows per core. A query over the whole history that may take 4 s beside a batch job has about
19 ns per row. At `20858241` the three heavy templates took 29 to 99 ns, most of it to shuffle rows that every such query shuffles in the same way.

## The interface

- **Identity.** An entry is named by a hash of its kind, its parameters, the settings that affect its values, and the path, content version and
  projection of each source file. It either includes the deletion vectors in that hash, or keeps row positions and applies the query's own.
  Nothing is ever invalidated, and nothing about an entry is in the masters' log.
- **Use.** A plan always names the table's own files. The worker that scans them substitutes the entries that it can read, and scans the rest.
  The master may choose a plan because workers report entries, but that plan is right without them.
- **Privileges** are those of the scan, because the plan is the same.
- **Cost.** Entries are built in the batch class, from the filters and join keys of recent queries, within a disk budget. They give way to shuffles and checkpoints.
- **Erasure.** An entry is deleted with any of its source files, by the path that evicts their cached pages.

## First attempt: sorted copies and key indexes per file

The commit "Derive sorted copies and key indexes from the workload" has this design.

| Option | Assessment |
| --- | --- |
| One copy per key range, across files | Not built. Reads are local at any width, but a distributed shuffle builds it, and one rewritten file invalidates all ranges |
| Each worker builds its own ranges from the table | Not built. Each range scans the whole table, so the cost is quadratic |
| One sorted Parquet copy per file, on the file's owner | Built. Appends, erasure and a worker loss affect only their files. Every range reads a slice of every copy, so a file of 3.7 million rows serves at most about 450 ranges of one page, too few for 6,400 cores |
| An index as a sorted copy of key and position | Not built: an estimated 5 bytes per row |
| A hash index per file, from a fingerprint to 8,192 rows | Built, not measured: an estimated 2 bytes per row, and a read of 2 KB per file and lookup |
| Clustering the table's own files | Not measured |

Each scan adds its estimated saving, divided by the build cost, to a sum per file and column set. The master requests a build when the key
has repeated and the sum reaches a quarter. A split carries a hint that names its copy. The scan probes the holder first and otherwise reads
the source; a later read failure retries the task. Joins use copies only for integer, date and timestamp keys without NULLs.

### Measurements

Freight scale 68 with local tables, on 4 workers of one core and 3 GB. The machine was shared, with a load average of about 75 to 110 on 32 cores.
Each figure is one run, and the runs were not alternated. The shuffles ran on new workers, partly beside the builds.

| | q14 | q15 |
| --- | ---: | ---: |
| Shuffle: task CPU seconds; shuffled MB; spilled MB | 16.5; 2,024; 0 | 31.5; 3,927; 0 |
| The same query on 12 key ranges, with copies of `route_plans` | 18.6; 0; 0 | 42.9; 240; 1,085 |
| Two later runs on the copies with other constants: task CPU seconds | 10.5, 13.0 | 28.5, 25.9 |
| Their elapsed seconds | 4.8, 6.3 | 12.3, 12.2 |

Four queries gave the same rows with and without copies. The copies of 24 files take 1.6 GB, from 0.2 to 0.6 GB per worker.
They took 39 builds and 42 CPU seconds, about 290 ns per row, because the second query's columns caused 15 rebuilds.

### Wrong guesses and open problems

- **Copies of only the unclustered side do remove both shuffles, but that did not halve the CPU time.** The ranges were kept few, because each
  range reads all of a file whose copy is lost. q15 then has 6.5 million groups per range: it spills, and 17% of its profile is in the sum's
  state updates. Smaller ranges repeat more of the events' files, unless those have copies too.
- A build cost twice the assumed 150 ns per row. It uses the general sort operator, and was not profiled.
- The I/O and RPC threads took 16 to 20% of the workers' CPU time in these queries.
- It was written as one large commit while the scan changed beneath it, and was reverted twice because `DerivedDataTest` timed out.
  That was no hang: the erasure test waited for a copy of a file of one row, which is never built.
