# An unreachable master lost the files of its snapshots

**Who found it.** An independent model-run check of client histories at 5caccb41.

**How it showed.** The route to a master was unreachable for 20 s. Its `REPEATABLE READ` transaction then failed with 58030, because the leader had deleted its files.

**Cause.** `PinRetention` took every probe that failed within 250 ms for a refusal by the host, and so the master for ended.

**Fix.** Only "Connection refused" counts. A firewall that rejects packets with the same error cannot be told from an ended process.
The cost: a lost host without a route, or an ended master behind a proxy, delays deletions for 5 minutes.

**Test.** `PinRetentionTest.retainsThePinsOfASilentMasterForALimitedTime`; `NettyTransportTest.reportsOnlyARefusalAsRefused`.
