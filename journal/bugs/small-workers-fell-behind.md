# Runs on small or new workers fell behind

**Who found it.** The project's own benchmark runs.

**How it showed.** A [run with 768 MB workers](../cluster-run.md) never finished. A [backlog of queries](../scaling-runs.md) on new workers
did not clear in 150 s. Under spill or store load, events once took 42 s to become visible.

**Cause.** Unknown for those runs. The backlog resembles the [starvation](shorter-jobs-starved-older-ones.md) that was reproduced on restarted
workers: the longer queries make no progress, and keep their connections and slots. That is an inference.

**Attempt.** `bench mixed --preset demo` ran with Garage, 8 workers of one core and 768 MB, 20,000 events/s, 6 queries/s and a replaced worker,
on 8 shared CPUs, after that fix. Every check held. Events were visible within 8.4 s, or 13.8 s during the recovery, and thread dumps after the kill showed no deadlock.
Nothing spilled. A second run, with 6 workers of 256 MB and ten times the data, spilled 490 MB and held every check, with 4.9 s and 9.6 s.
The original runs had far more machines and data, and were not repeated.

**Fix.** None beyond that of the starvation. The bugs stay open.

One event also took [31.1 s](../scenario-runs.md) on 100 workers that shared 14 saturated CPUs. [Later runs](../wide-run.md) on 200 separate machines with Garage held every check,
but the saturated run was not repeated.

**Test.** None, because nothing reproduces them. `RunQueueTest` covers the starvation.
