# A task that does not return from its CPU quantum

The manual said that such a task is not detected, and that `statement_timeout` bounds it. The timeout is off by default, and did not free the
thread. The strict form is restored: the worker detects a quantum of 1 s of CPU time and runs its other tasks on a further thread, and the
quadratic functions [see a cancellation](../bugs/long-quantum-blocks-worker.md). With three such calls on a worker of two cores, a view
committed a new event within the 8 s that the trial waited, and a query read it.
