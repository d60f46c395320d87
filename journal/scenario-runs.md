# The scenarios and 100 workers, after the correctness fixes

An independent model-run test repeated all 12 benchmark scenarios at a small scale, and ran the main job twice on 100 worker processes.
**Every answer and batch output was right, every event was counted once, and no node crashed or hung.** Six runs missed another
check; one of them exceeded the 30 s of freshness. All runs are listed.

The machine had 32 Intel Xeon CPUs and 125 GB, and other tests used the same CPUs. The times therefore do not measure the product's speed.

## Scenarios

```sh
taskset -c 26-31 bin/crossdock bench scenario NAME OPTIONS --seed 7 --cpus none
```

At `6da6ec41`, with a load average of 40 to 50:

| Name and options | Verified | Missed checks |
| --- | --- | --- |
| `spilling-join --event-rate 5000 --warmup-seconds 3 --baseline-seconds 7 --measured-seconds 20 --build-multiple 2 --join-timeout-seconds 120` | A join of 12.7 million rows a side; 150,000 events. The disks had no cap | None |
| `worker-loss --workers 6 --worker-memory 768MB --scale 0.2 --connections 12 --jit-rounds 0 --warmup-seconds 1 --measured-seconds 56` | 2,497 answers; 17 batch outputs | [4 reruns beyond the lost outputs](#reruns-beyond-the-lost-outputs), against 0; batch time 1.29, against 1.15 |
| `slow-consumer --worker-memory 768MB --event-rate 20000 --warmup-seconds 8 --measured-seconds 35` | 860,000 events; at most 0.5 MB of channel data per worker | None |
| `stream-hot-key --worker-memory 768MB --event-rate 20000 --backlog-seconds 5 --rounds 1 --warmup-seconds 2 --measured-seconds 8` | 4 backlogs, then 200,000 events | None |
| `overload --scale 0.2 --jit-rounds 0 --overload-seconds 20 --event-rate 30000` | 8,746 answers; 3 batch outputs; 600,000 events | The offered events were only 1.9 times the visible ones, against 2 |
| `skewed-join --workers 3 --worker-cores 2 --worker-memory 768MB --scale 0.2 --rounds 1` | 4 outputs | None |
| `runaway-query --worker-cores 2 --scale 0.2 --query-rate 3 --jit-rounds 0 --phase-seconds 6` | 64 answers | None |
| `stream-rescale --event-rate 10000 --warmup-seconds 5 --measured-seconds 35` | 400,000 events | Freshness p99 5.2 s, against 5; least CPU share 0.15, against 0.5. The new workers got their tasks 1.5 s before the next phase |
| `large-state --shipments 2000000 --event-rate 5000 --measured-seconds 35 --build-multiple 1 --replacement-seconds 5` | A join of 8.5 million rows a side; 195,000 events | None |
| `checkpoint-cost --key-counts 50000,300000` | 353,000 events | The bytes per update grew 5.2 and 4.4 times, against 4. That target is for 1 and 30 million keys, which were not run |
| `many-files --files 5000 --clients 6 --measured-seconds 6` | Every result | None |
| `always-on --measured-seconds 60 --time-acceleration 46080 --view-sample-seconds 5` | 80 answers; 33 batch outputs; 60,000 events | Too short for two checks: no late event fell into an existing window, and the queries on recent windows start only after 30 s |

Two further runs of `worker-loss` have no result. With `--warmup-seconds 15 --measured-seconds 20` it ended before the kill, which needs more than 20 s.
The other was stopped during the cluster's start, to free the machine.

Three scenarios ran again at `e7754244`, and held every check:

| Name and changed options | Verified |
| --- | --- |
| `worker-loss`, unchanged, to read each job's counters | 4,133 answers; 29 batch outputs |
| `overload --overload-seconds 30 --event-rate 80000` | 12,650 answers; 7 batch outputs; 2.4 million events; 22,617 queries refused with 53000 |
| `stream-rescale --measured-seconds 75` | 800,000 events |

### Reruns beyond the lost outputs

In the first complete run of `worker-loss`, 5 outputs were lost and 9 finished tasks ran again. The master's log shows two queries that missed a
[cached hash partition](partition-cache.md) after the kill. `CachedStageInputs.handleMiss` then restarts the tasks that scan the table.
They count in `recomputed_task_count`, but the partition does not count in `lost_output_count`. That is the likely cause, but the jobs' own counters were not
saved. The second run had no such miss and no excess, so it does not clear the first. The code and the check are unchanged, and the check can fail again.

## The main job on 100 workers

Each worker had one core, a heap of 256 MB and a pool of 86 MB. All processes shared 14 CPUs, and the load average reached 300.
The history had 10 million events. In both runs, all 100 workers ran query and batch tasks.

```sh
taskset -c 18-31 bin/crossdock cluster start -d $directory --workers 100 --worker-cores 1 --worker-memory 256MB $cluster_options
taskset -c 18-31 bin/crossdock bench mixed --preset demo --cluster-directory $directory --scale 1 --seed 7 --query-rate 0.5 --connections 40 \
  --event-rate 2000 --warmup-seconds 20 --measured-seconds 150 --jit-rounds 1 --idle-queries 10 --resubmissions 2 \
  --topic-retention-seconds 1800 --kill-command "$fault_script" $stream_options
```

The script signalled the stream worker with the most tasks in `system.tasks`. After 25 s it sent SIGKILL to the leading master, and to that worker if it was frozen.
After another 20 s it deleted the worker's directory, and ran `cluster start-node` for both.

| | Run 1, at `e4cb1de5` | Run 2, at `e7754244` |
| --- | --- | --- |
| `$cluster_options` | `--brokers 1` | `--brokers 3 --blob-store garage` |
| `$stream_options` | `--partitions 32 --source-parallelism 32 --view-option parallelism=32` | `--partitions 100 --source-parallelism 100 --view-option parallelism=16` |
| Channels of the three views: readers times key groups | 3,072 | 4,800 |
| The worker's signal | SIGKILL | SIGSTOP |
| Answers; batch outputs; events; intermediate states. All were right | 104; 34; 340,000; 65 | 104; 12; 340,000; 59 |
| Statements that failed; that were sent again | 0; 0 | 0; 1 |
| Healthy workers that were declared lost | 0 | 0 |
| Worker loss to the next checkpoint; the limit is 60 s | 4.2 s | 8.5 s |
| Slowest event outside the recovery interval; the limit is 30 s | 15.6 s | **31.1 s** |
| Resident memory of the cluster | 47 GB | 53 GB |
| Exit code | 0 | **1** |

Run 2's slowest event was appended during the warm-up, before any fault; afterwards the maximum was 26.6 s. The CPUs were saturated. The run was not
repeated with more of them, so it does not show that a stream on 100 workers keeps the limit.

In both runs the leader had neither the clients' sessions nor the stream. Run 2 also killed the master that had them, but only after the last event was
written. Another master deployed the stream 2.2 s later, and the final views were right. The loss of that master under load was not run at this size.
