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
