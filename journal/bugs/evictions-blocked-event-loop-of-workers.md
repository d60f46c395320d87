# Evictions blocked the RPC event loop of workers

**Who found it.** An independent model-run history check of 30 minutes at 7144cd23, on an overloaded machine.

**How it showed.** After connection resets, workers were silent for up to 80 s and counted as lost, repeatedly for 4 minutes, although their processes answered `jcmd`.

**Cause. Inferred, because there is no thread dump.** Each message about deleted files scanned the whole memory cache on the event loop, which also carries the heartbeats.
A worker that registers again receives up to 32 such messages at once, so one loss could cause the next.

**Fix.** `EvictionQueue` applies the messages on another thread, and merges those that arrive during a scan.

**Test.** `EvictionQueueTest` shows that a running eviction blocks no message. The silent worker was not reproduced.
