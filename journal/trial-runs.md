# The trial on 8 separate workers

## Questions

Written before the first cluster started.

1. Do 8 workers of one core, with the user's data per core, show the collapse that 40 did: a p95 of a minute, a quarter of the cores for tasks, reads from peers
   and 1.7 transfers per shuffled byte? If so, a trial of 44 cores can replace a run of 176 for daily questions.
2. Do the cluster's own counters give the same picture as sampling `/proc` from outside did?
3. What do the placement map, the shard store and claims change in that table, on the same arrivals?

One machine cannot answer these, because its page cache holds the history and its loopback costs almost nothing.
