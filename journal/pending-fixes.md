# Fixes that wait for a run of the whole suite

A change is active only after `.ci/run` has passed with it. No fix waits at present.

`5731bf0f`, `886635b2`, `c078843a` and `721142e6` were restored after `5caccb41`. An independent test then found that the first mistook a restored Kafka for a stale leader, so `05f1283b` replaced its rule.
`3c1c3c90` took the place of `8f49c795`, which changed stored state without a migration.

## Measurements of the active code

The dense runs of `78967521` in [performance](../docs/performance.md) had a p99 of 11.0 and 12.7 s. Their slowest queries came in the minute after the kill.
Earlier runs had a p95 of 1.85 s (`93c38cae`, idle machine) and 3.2 s (`3c1bb789`, busy machine).

Only one reference run of each commit had no wait for the host: p95 was 0.233 s against 0.281 s for `20858241`.
In that pair the queries used 24% more task CPU than the release's, against about 9% more at `93c38cae`. The cause is unknown.
