# A restarted master stopped its queries and streams

**Who found it.** The project's fault suite, once, in `BLOB_STORE_FAULTS` on 6acf4830, after the restart of the whole cluster.

**How it showed.** One master became ready and then logged nothing. It still answered logins, `GRANT` and `system.job_runs`, so it kept its stream job, which never started.
Queries of tables and of `system.source_offsets` hung until the client's timeout.

**Cause. Inferred, because there is no thread dump.** `system.source_offsets` has a timeout, but waits for virtual threads, whereas the statements that worked run on platform threads.
That master had two carriers. On JDK 25, a virtual thread keeps its carrier while it initializes a class or waits for that. Two such threads stop all others for good if the
initializer needs a lock of an unmounted one, and a starting master initializes the Kafka, S3 and Iceberg clients at once.
107 restarts of a master with two carriers did not reproduce it. A static search of the project's, Iceberg's and Avro's class initializers found cycles only within the libraries, between a type and its own implementations.

**Fix.** `CarrierThreads` lets a master start 128 carriers. Workers are unchanged, because the cost on their pinned cores is not measured; [one hang of a worker](restarted-worker-never-rejoined.md) may have this cause too.

**Test.** `CarrierThreadsTest` builds that deadlock in a JVM with two cores, and hangs with two carriers. It does not show that this was the master's deadlock.

**Cost.** 660 small statements of six clients took a master with `-XX:ActiveProcessorCount=2` 10.6, 11.0 and 9.9 s of CPU with 2 carriers, and 11.6, 10.7 and 11.5 s with 128 (alternating, on a busy machine).
