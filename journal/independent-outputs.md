# Outputs that start, fail and lag alone

## Problem

All outputs of a source had one epoch and one checkpoint. Any statement or failure aborted that checkpoint and restarted every task, and the slowest view set the freshness of all.
With checkpoints of 12 s on a saturated Garage and a statement every 1 to 14 s, a job committed nothing for 69 s, without a fault. A backfill of 33 s was unfinished after 100 s beside a
statement every 15 s. `RestartThrottle` delayed statements, but only those of its own master.

## Options

Only the last was built; the others were rejected on paper.

| Option | Why not |
| --- | --- |
| Log the change, and restart the job after the checkpoint in progress | Ends the starvation, but each statement still reloads every lookup table and repeats every backfill, and a slow view still delays all |
| One job for each output, and a feed of decoded batches between them | 1,000 views would be 1,000 log entries per interval, and two views of one source would never be at equal offsets. Decoded batches are reused buffers, so each would need a copy |
| Evict a slow output, and restart it in a side job | It loses the work that made it slow. When the machine is saturated, every output looks slow, and each eviction adds a decoder |
| **Deployments inside one job** | |

## Design

A *deployment* is the outputs that read one another, because those must commit together. It is what an epoch was, so `ViewReaders`, `TableReaders`, `StateRewrites` and `Publications` did not change in substance.

- **Fencing.** A statement no longer advances the epoch. A commit reads each output's log entry, and requires the version with which it was deployed. A changed output and its readers are *stale*.
  The views above them still commit, and the same entry gives each stale reader a cursor at the previous version. So statements on a reader cannot starve its view.
- **Ids.** An abandoned directory is deleted twice, a minute apart, so a restarted output must not reuse an id. With one counter for the job, a restart would have to wait two intervals, or rewrite a record for
  every other output. Each output now has its own counters. Those of earlier releases start from the job's.
- **One entry for many.** The job triggers all idle deployments together, and commits all that have acknowledged together. A slow one keeps its checkpoint open, and gets no barrier meanwhile.
- **Readers.** Each output has its own step queue in a source task, so its barrier does not wait behind another's full channel, and its exception does not end the task. There is one task per Kafka reader.
  When one output delays the others, *they* move to a new reader: the slow one's steps can still refer to the old reader's buffers.
- **Packs** had waited for the last acknowledgement of the worker. They are now written after 0.5 s without a further one, and a late file goes to its own location.

## The wrong guess: a fixed wait of 0.5 s

The first version let the others go on after 0.5 s, to keep the delay below 1 s. All unit tests, the simulation and 268 tests of the master passed. `StreamRecoveryTest` and `StreamGraphRecoveryTest` did not,
at a load average of 130. They compare a view with a sink of the same source in one query, as the documentation had allowed, and ordinary jitter made the two commit apart. Each was a right prefix, but a user
who reconciles two outputs would see a difference that never existed.

So there are two kinds of deployment. An *attached* one is waited for, within a budget of 10 s. A new, resumed, failed or large one starts unattached, and costs the others at most 0.5 s before a barrier and 0.5 s before a commit.
The price is that a view that *becomes* slow delays the others by 10 s once, which misses the target of 1 s.

The second failure was a rescale. It made the view stale, so the sinks committed a checkpoint without it. A rescale does not invalidate the work in progress, and the `Rescale` record now says so.
The restarted view stays attached, and a source task delays its barrier for up to 5 s until its attached members have equal offsets.

Both tests now wait for three checkpoints of their new outputs before they send events: a new output is no longer at the offsets of the others from its first moment.

## Measurements

Single runs on a shared machine with a load average of about 100, against `75268793`, on two workers of one core. They did not alternate.

| Case | Before | After |
| --- | ---: | ---: |
| Checkpoints of 8.6 s, no statements: the longest invisibility | 17.5 s | 17.6 s |
| The same, while three masters each pause or resume another view every 15 s | 48.3 s | 24.9 s |
| A backfill of `max` over 15 million rows, beside a view that is created and dropped every 15 s | 46.2 s, 118 worker CPU-s | 27.6 s, 67 CPU-s |
| The existing view's freshness p99 during that backfill | 2.3 s | 2.7 s |

**Statements still cost 7 s in the second row, against a target of 1 s.** The cause was not traced. A resumed view that commits alone occupies the coordinator's only thread for one write of table metadata,
which takes 4 s there. The existing view's freshness had not suffered from the backfill before, because a large first scan already ran beside the checkpoints; the gain is that statements no longer repeat it.
The backfill is still 33 times its batch query, and stores 450 MB for 1,000 groups.

The six fault scenarios reported no violation of a stream's promise with this design. Not measured: 1,000 views, a hot key beside another view, the CPU shares of two resource groups, and the gain of the size check below.

## The 7 s of a statement

A simulated job with 4 s for each write, restore and table commit showed one cause: a sink commits every 8 s, while a view of the same source is paused and resumed. The sink's first delay was 2 s, because it waited for half of its own duration
for the resumed view, whose first checkpoint also restores. The view then ran out of phase, and each of its commits blocked the coordinator's thread for 4 s.

Moving the commits to other threads would let two of them race for the job's progress record and its packs. The schedule was changed instead: a first checkpoint is awaited for 0.5 s only, and an unattached deployment
takes its barriers and commits together with the attached ones, unless those are overdue. It pays with up to one more cycle of its own. In the simulation, with statements every 5, 14 and 29 s for 9 minutes,
no commit of the sink is now more than 1 s late. The two changes were not measured apart.

**The real cluster did not follow:** the longest invisibility was 24.6 and 25.1 s in two runs, against 17 s without statements. Its log shows that a resume now costs at most 1.4 s, and that the rest is another cause.
A `PAUSE JOB` during a commit makes that commit conflict, and the next attempt writes the metadata of all tables again. Two of them made one checkpoint take 16.8 s instead of 8.4. The simulation cannot show that,
because no statement interrupts its commits. The remedy is to keep the prepared versions of the unchanged tables when `CheckpointLog` throws `OutputsChangedException`. It is not built.

`RestartThrottle` is back for the statements that still restart a job, such as `ALTER SOURCE`. It should not have been deleted.

## What remains

- `ALTER SOURCE`, and an output that connects or separates two jobs, still restart the job. So does a checkpoint's timeout, also of one deployment.
- A slow reader delays its view. It could fall back to its cursor, as a paused one does.
- The stateless operators of a shared reader run in one resource group, until their output is slow enough to be left alone.
- The coordinator is one thread, so one deployment's commit, or the planning of its scan, delays the next barrier of the others.

## The size check of a hot key

Near the memory limit, `RowStore` summed the sizes of the last key's rows after each block, over the whole buffer. That was 96% of the samples of a session with `count(DISTINCT)` over 3 million rows.
`WeightedRows` now measures each row once, and keeps the sums by key, because a key's rows arrive from several runs between those of other keys. The key is still recomputed at each checkpoint.
