# The time of the test suite

**Problem.** `.ci/run` took 21 minutes on an idle machine with 32 cores, and up to 36 beside other work. `scripts/test.sh --fast` took 435 s and 86 CPU-minutes on 28 cores.

## Where the time went

| Cause | Measurement | Change |
| --- | --- | --- |
| `master` had 3 JVMs for 1,164 s of classes, most of which wait for checkpoints and timeouts | 403 s, the longest module | One JVM per 4 cores of the machine; not measured |
| Error Prone analysed every module after a change of an early one, mostly on one thread | 550 CPU seconds; 1,038 s at a load of 100 | `--fast` analyses only the changed files. The full run analyses all, because NullAway can reject an unchanged caller |
| Only 5 modules ran at a time, and `metadata` started late | | A third of the core count, ordered by their number of JVMs |
| `RaftMetadataLogTest` waits for elections, in 26 tests with their own clusters | 206 s | 4 tests at a time in one JVM: 64 s |
| Every in-process master repeated the planner's warm-up | 18% of the Java samples of `master`'s tests | Once per JVM |
| The 11 archives of earlier releases share their ports, so four classes held JVMs of `fault-tests` while they waited for one lock | Read from the code | Their own build; the lock is per port, and new archives get other ports |
| The phases of the full run ran in sequence | | The static checks run on the cores that the scenarios leave, and the unit and SQL tests beside the other fault tests |

## The first full run missed the goal of 15 minutes

It took 1,766 s, on a machine that ran other builds and tests meanwhile, so the CPU times include those. 30 tests failed, among them all scenarios, and two waited for a timeout of 300 s.
`target/test-logs/phases` has these figures for every run.

| Phase | Start | End | CPU seconds of the machine |
| --- | ---: | ---: | ---: |
| Compilation | 0 s | 33 s | 489 |
| Static checks | 33 s | 429 s | 11,792 |
| Fault scenarios | 33 s | 740 s | 19,838 |
| Archives | 740 s | 1,321 s | 16,775 |
| Other fault tests and clients | 740 s | 1,350 s | 17,288 |
| Unit and SQL tests | 740 s | 1,766 s | 24,992 |

- `master` ran alone among the modules for the last 400 s. Its JVM count followed the cores of its phase, which gave 3 JVMs for about 2,600 s of classes that mostly wait. It now follows the cores of the machine.
- After a repair, the scenarios continued in 40 to 76 s while all ran, and in 8 to 16 s once most had ended. That suggests contention for the CPU, but the cause is not established.
- The archives that share port 6000 still run in sequence.
- The classes that inject no fault were not moved in process. They would lose their heap limits, for an estimated 1% of the run's time.

## The second full run passed, and missed it too

`3446f4a7` took 1,836 s for 3,863 tests, on a virtual machine with up to 45% of steal time.

| Phase | Start | End | CPU seconds of the machine |
| --- | ---: | ---: | ---: |
| Static checks | 24 s | 536 s | 11,876 |
| Fault scenarios | 24 s | 947 s | 18,910 |
| Archives, other fault tests, clients, unit and SQL tests | 947 s | 1,836 s | 18,363 |

`master` is no longer the last module. The scenarios took 923 s, against about 400 s at `75268793` on an idle machine. How much of that is the host, and how much a slower recovery, is not separated.
The run uses about 37,800 CPU seconds, which are 20 minutes of 32 cores, so no order of the phases reaches 15 minutes on this host.

## JVM options, not chosen

Compiler threads used about a quarter of a test JVM's CPU time. One run each of four classes of `master` in one JVM, concurrently, at a load of 60 to 80 on 28 cores:

| Options | CPU time | Wall time |
| --- | ---: | ---: |
| Default | 293 s | 273 s |
| C2 thresholds about 20 times higher, parallel collector | 239 s | 328 s |
| C1 only | Stopped at 311 s, in the second class | |

Without C2 the Vector API allocates for every operation. The higher thresholds save 18% of the CPU time, but lengthen the run and test less compiled code.

Starting 3 masters, 2 workers and a broker costs 60 CPU seconds: 10 per master, 8.4 per worker and 7.6 for the broker. Omitting the workers' warm-up would save 4 s each,
but a restarted worker would then return 3 s sooner, which changes what the fault tests inject.
