# The dense run on separate machines

## Question

The local dense run reads its files from the page cache, and its shuffles never leave the machine. Does its p95 stay within twice
the local one when the history is in Garage, and each worker has its own disk, page cache and network link?
The smallest cluster with the local run's data per core and a real blob store has 8 workers of 2 cores and 8 GB, at scale 272.

The first run collapsed, so a second one asks whether a larger disk cache, the changed admission and a warm-up prevent that.
