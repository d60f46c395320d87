# CPU time outside tasks, on separate machines

## Questions

Written before the trial's machines started.

1. Tasks get half of the workers' busy time in [the trial](trial-runs.md). Which code takes the rest: disk reads, checksums, copies, the S3 client, shuffles or the compiler?
2. Which statements read from peers, although every shard has two replicas?
3. Does a cluster now recover from a cold start under load, and what does each change gain on the same machines and arrivals?

One machine cannot answer these, because its loopback and its page cache cost almost nothing.
