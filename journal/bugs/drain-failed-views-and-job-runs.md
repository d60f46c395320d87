# A drain failed views, job runs and first writes

**Who found it.** Independent model-run tests of operations and of client histories at 5caccb41.

**How it showed.** A master that had committed no table since its start got SIGTERM. During its drain, a transaction's commit lost its connection, a view
failed until `RESUME JOB`, and a job's run failed for good, with errors of the class `ThreadPools`.

**Cause.** The drain ran in a shutdown hook. Iceberg's `ThreadPools` registers a hook of its own in its initializer, which the JVM refuses during a shutdown.

**Fix.** Masters and workers handle SIGTERM, SIGINT and SIGHUP themselves, and start the JVM's shutdown only after the drain, so no library sees it early. Initializing that one class
at the start would have left the hook that stops its pools. A master also stops its jobs before the services that they use, and an interrupted run records no failure; these two have no test of their own.

**Test.** `MasterDrainTest.continuesViewsAndJobsWhoseFirstCommitIsDuringTheDrain`.
