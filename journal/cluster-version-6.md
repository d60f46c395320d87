# Cluster version 6, and fewer feature flags

## The upgrade stops all nodes

**Problem.** Scheduling, placement and checkpoints get new messages. A rolling upgrade would need the old and the new scheduler in one build.
The last release's rolling upgrade also had a cost: until `ALTER CLUSTER FINALIZE UPGRADE`, 35 checks of the cluster version stored less than they should.
A sink with state could be dropped and resumed, which lost 2 of 4 events, and sources and functions kept a wrong time zone or type for good.

| Option | Result |
| --- | --- |
| Keep the checks, and refuse each affected statement with 55000 until finalization | Permits a downgrade, but every new stored component needs another check, and a missed one loses data at the downgrade |
| Refuse all writes until finalization | One check, but streams and unfinished jobs would wait for an operator |
| **Finalize at the first start** | No check. A downgrade needs the copy that the procedure already asks for |

A master raises the version to the *minimum* of its range, after the migrations, which read the old version. No node of a lower version passes the
handshake, so this needs no probe. A later release with the range 6 to 7 can therefore be rolled out as before; `RollingUpgradeTest` keeps that mechanism tested.

`version-5.tar.gz` and `version-5-state.tar.gz` are clusters of 75268793, with running streams, unfinished jobs and a backup.

## Feature flags

No test disabled any of the 63 flags, and the benchmarks disabled one. 50 switched off a protection, such as hedging or the disk gate, and had served for
one measurement each. **75268793 is the last commit that has them**, so check it out to repeat a journal entry's measurement with `--disable-features`.
The 13 that remain turn off a cache, derived data or a rewrite, whose gain a benchmark must report separately.
