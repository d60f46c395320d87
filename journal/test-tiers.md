# Test tiers

**Problem.** The only test command took 14 to 26 minutes on 32 cores. Maven starts a module only after the tests of all its
dependencies, and the SQL tests shared a module, and so clusters of processes, with the fault tests.

**Decision.** `scripts/test.sh` compiles once, then runs one Maven build per module, with the profile `precompiled`.
`--fast` runs the SQL tests on `InProcessCluster` behind the PostgreSQL frontend. The full run keeps them on processes, because
only there a worker has its own heap limit. `SpillDifferentialTest` and `WideValueDifferentialTest` test that limit, and stay in `fault-tests`.

Each row is one run of `--fast` on 32 cores that other builds shared, so the times are upper bounds.

| Variant | Load average | Tests start after | Total |
| --- | --- | --- | --- |
| Static analysis before the tests, five modules at a time | up to 67 | 104 s | 348 s |
| Static analysis beside the tests, six modules at a time, three JVMs for `connectors` | 61 to 112 | 27 s | 280 s |

The second run used 47 CPU-minutes, or 88 s of 32 cores. Its static analysis stopped at `sql`, because the exclusion of generated
sources named the old directory. The longest modules are `sql-tests` and `master`. The full run has not been timed.

**Order of classes.** Surefire's `balanced` order needs the statistics of an earlier run, which a fresh checkout lacks. The size of
the source file is the first estimate. It ranked the three longest classes of both `master` and `sql-tests` first.

**Not chosen.** The fault tests do not run beside the unit and SQL tests: those saturate the cores, and the fault tests have latency limits.
`InProcessCluster` stays in the test jar of `master`, since in `testing` it would make a cycle with the tests of `master`.

**Failures.** Ports of in-process masters came from Surefire's fork number, which is unique only within one build; file locks
assign them now. `ArchitectureTest` failed on classes whose sources had moved to another module, so the script deletes the classes first.
