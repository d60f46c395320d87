# Views over tables

## Problem

A view could not start from a history table, and a table could not be joined after an operator that retracts: a retraction must meet the rows that
its insertion met. That excluded the commonest use of an upsert source, a join with a dimension table.

## Options

These were compared by reasoning.

| Option | Problem |
| --- | --- |
| Scan the table once, at creation | The result could stay append-only, but it differs from its query after a correction or an erasure of the history |
| Restart the job at each commit, and use the first scan of a view's reader | A table that a sink fills would restart it at every checkpoint |
| Store the looked-up values with each row, for its retraction | A new operator, and the result depends on timing |
| **Scan the difference between two versions in each interval, as weighted rows** | `min`, `max` and distinct counts over a united history store their input, and a join stores both sides |

The stage has a task on each worker. The checkpoint logs the version that it has read, and pins its files. An output that reads only tables has its own lease.

## The difference

The difference is between the splits of two ordinary scans, so imported files and pruning by the filter need no code. The file lists that views use
would have lost the partition values of imported files.

The first version treated a file with another deletion vector as removed and added. One updated row then sent the whole file through the join twice. Now the file is still
read, but only the positions of the other version's vector pass. A rewritten file still retracts and adds all its rows; row lineage could skip them.

A difference above 64 MB starts a new epoch, where it runs beside the checkpoints of the other outputs. All tables wait for it, or a view could show half of a transaction.

With a table of 5 million rows united with 1 million events, on 3 workers of one core, the view equalled its query 1.4 to 2.8 s after each of five
changes or the restart that followed it. Two updated every row; one was followed by a killed worker and one by a killed master. Each ran once.

## Mistakes found on the way

A `WITH` query over any source was refused when it was read twice, because two batch scans can end at different offsets. In a stream they cannot, so it is now inlined.

The 40 default seeds of the random views passed with upserts and tables, but 5 of the next 500 failed. Each cause now has a fixed seed, and 400 further seeds passed.

| Cause | Fix |
| --- | --- |
| A subtracting aggregation kept the least form of its key, such as -0, after that row was retracted | Such keys use the recomputation, which stores the input |
| A large key's scan assumed flat vectors | It accepts any vector |
| Decorrelation took a filter on an upsert source's barrier for a deferred one, and copied the outer rows | A projection follows the barrier |
