# The failure targets on the pipelined engine

[Performance](../docs/performance.md#failures) has the figures. The runs used a 32-vCPU machine without other users. Up to four ran at once, on separate CPUs.

| Measure | Method |
| --- | --- |
| Frozen worker | 4 workers; short queries, inserts and view reads through each of 3 masters; SIGSTOP for 12 s, twice in each of 3 runs |
| Cut links | Packets dropped for 120 s: between two of 4 workers, between one and all others, and from one of 3 to Kafka. The final views, sinks and inserts were exact |
| Replaced workers | `bench analysts` at scale 5 on Garage in tmpfs and 4 workers of 4 cores: 69 queries, then the same ones once empty workers have started. A remote store would be slower |
| 300 views | 50 sources of 8 events/s, 3 workers and 3 Garage nodes on 8 CPUs, for the 60 s after their creation. In the two slowest runs, the host delayed the machine's CPUs |
| `spilling-join` | 16 workers of 384 MB, each in a cgroup with 20 MiB/s of writes; `--partitions 16 --source-parallelism 16 --view-option parallelism=42`; a local warehouse under the same caps |

- While links between workers were cut, 4 to 5% of the queries took over 3 s, and the slowest 16 s. Only streams avoid such a link quickly.
- The spilling join's checkpoint p99 is the slowest of 93 against the slowest of 21.

## `worker-loss` no longer lost a shuffle

At full size, the scenario found no moment for its kill. In a small run the nightly join was one stage without a shuffle, whose first tasks ended within milliseconds.
The scenario now disables bucketed copies for the join, and accepts a last stage of which up to a quarter has finished. Its limits are unchanged.

One run on 20 workers with `--seed 7 --jit-rounds 0 --warmup-seconds 45 --measured-seconds 100` then held every check: 15 outputs were lost and 10 finished tasks reran.
Its time ratios are weak evidence, because the cluster was still warming up: the join took 68 and 21.5 s before the kill, and 13.7 s with it.

The small run, on 6 workers of a busy machine, had 4 reruns beyond the lost outputs. The likely cause, from the code: when a bucket's only holder is lost, finished scans run again to send
its rows. They count as reruns, but the bucket is not counted as a lost output. Those scan tasks had been skipped, and [no longer count](bugs/recovery-of-bucketed-copies-fed-itself.md). The check is unchanged.

## Stalls

- **A failed row of a joined table.** See [the bug's entry](bugs/invalid-joined-row-stopped-output.md).
- **A full warehouse.** Six files of 128 KB reserve space for claims, and a master deletes one after each failed write. A claim in the name of an empty file would need no space, but
  has paths that exceed a name's 255 bytes. See [the trials on full file systems](bugs/master-is-not-ready-on-a-full-warehouse.md).
- **A large view's own rescale** remains. The key groups that share a file would have to share its deletion vector, or the old ones must run on while the new ones catch up.
- **A silent Garage node** remains: the delay is inside the other Garage nodes.
