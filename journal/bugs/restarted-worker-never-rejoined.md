# A restarted worker never rejoined

**Who found it.** The project's fault suite, once, in `MASTER_CRASHES` on 8622021 at a load average near 300.

**How it showed.** The worker sent heartbeats for 2 s and then none, with its process alive.

**Cause.** Still unknown. These attempts did not reproduce it:

- On JDK 25, class initialization pins a virtual thread to its carrier, which could deadlock a worker's first S3 requests. 75 new JVMs with two
  carriers each sent 24 concurrent first requests, three JVMs at a time on two CPUs. All ended.
- In 75 more, three threads also initialized all classes of eight worker modules in random orders. All ended.
- More than 15 worker restarts in the fault scenarios, on 3 to 8 saturated CPUs, all rejoined.

Reading found three paths to the symptom, none with a known trigger. An exception in the release of a master's jobs skipped the
reconnection. An `Error` ended the periodic heartbeat silently. And one thread both sends heartbeats and reconnects, so any
deadlock that includes the lock of `TaskManager` stops both.

**Fix.** The first two are logged, and the worker continues. If no heartbeat round ends in 60 checks of 1 s, the worker prints the
stacks of its platform threads and exits with status 4, so that its supervisor restarts it. A watchdog that adds carrier threads
was dropped: nothing showed a need, and the scheduler was slow to start them.

**Test.** `MasterLinkTest`, and `HeartbeatWatchdogTest` for the detection. The exit itself has no test.
