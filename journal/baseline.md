# The baseline commit

The tag `baseline` is commit `107f9bc9bb461a90f25c8c6fc2e817df975a52c5`. It is the first commit of main on which
the main job runs from start to finish at both sizes, and later versions are measured against it with the same `bench`
command lines.

## What stood between the first passing demo and it

- The reference run passed at its first attempt.
- The large run failed at its first attempt: all four workers of 512 MB ran out of heap within 150 s. The pool's accounting
  was right, but four partial aggregations held up to half of it, and G1 lost 55 MB to arrays just over a region's size.
- It then completed with right answers but fell behind: 222 of 310 queries had finished at the end of the load. The machine
  was also compiling and testing, and its one disk was 98% busy.
- On the commit just before the baseline's last two, all 447 statements succeeded, with a p95 of 18.1 s. Events took up to
  42 s to become visible (limit 30 s), and the nightly join took 2.2 times its time alone (limit 2).

## A frozen worker in the mixed run

With the reference load, shortened to 60 s measured and with a build and the demo running beside it, the next checkpoint
completed 6.5 s after SIGSTOP. No statement failed, and the slowest query took 4.4 s, waiting for the failure detection.

## A probable regression of the large run

On one machine and seed 1, p95 was 18.1 s on `ff4cd95` beside other work, unbounded (34 statements unfinished) on `bd2fcd2`
beside other work, and 70.2 s on `e45cf5e`'s code with the machine otherwise idle. `bd35ea6` gave 19.8 s on another machine.
Spilled bytes rose from about 2.5 GB to 6.1 GB, and the CPUs were half idle with 25% I/O wait. The first suspect is
`bd2fcd2`, which charges segment indexes to the memory pool. It has not been tested by itself, so it was not reverted.
