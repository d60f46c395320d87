# A failed start with added workers stored an invalid option

**Who found it.** An independent model-run review of fixes.

**How it showed.** After `cluster start --workers 4 --jvm-option=-XX:Invalid` had failed, `cluster.json` kept the invalid option for every
later start.

**Cause.** To [keep the added workers](failed-start-forgot-added-workers.md), the command stored all new options.

**Fix.** It stores only the count, cores, memory and CPUs of the workers, which depend on each other.

**Test.** `ClusterStartTest.discardsTheNodeOptionsOfAFailedStartThatAddsWorkers`.
