# Journal

Each entry records one design decision or series of runs: the problem, the options with their figures, and what failed. An entry
describes the code of its time. [The manual](../README.md#documentation) describes the current product.

[bugs/](bugs) has one entry per bug: who found it, how it showed, its cause, its fix and its test.

## Measurements

- [The baseline commit](baseline.md)
- [Measurements of earlier versions](earlier-measurements.md)
- [Measurements up to the release `20858241`](third-release-measurements.md)
- [How the benchmarks know that a result is right](benchmark-oracles.md)
- [First runs on separate machines](separate-machines.md)
- [From 20 to 200 workers](scaling.md)
- [The runs on 20 and 208 workers](scaling-runs.md)
- [The scenarios and 100 workers, after the correctness fixes](scenario-runs.md)
- [The failure targets on the pipelined engine](failure-targets.md)
- [Measuring the main job on separate machines](cluster-run.md)
- [The main job at 170 million events per core](dense-run.md)
- [The other targets at that density](density-targets.md)
- [The dense run on separate machines](dense-on-separate-machines.md)
- [The pipelined engine on 200 machines](wide-run.md)
- [Table maintenance, job scripts and SQL functions](maintenance-and-jobs.md)
- [Workers with a 512 MB heap](small-workers.md)
- [What grows in an always-on cluster](always-on.md)
- [The local cluster launcher](local-cluster.md)
- [What the fixes after `5caccb41` cost](cost-of-fixes-after-5caccb41.md)
- [Where the main job's time goes](time-breakdown.md)
- [The trial on 8 separate workers](trial-runs.md)
- [The cluster run after the redesigns](forty-workers.md)
- [Measuring from inside the cluster](measuring-from-inside.md)

## Masters and transactions

- [Five modules for the master](master-modules.md)
- [Stages of finished jobs, and progress of running ones](finished-stages.md)
- [The metadata log and the guard against lost disks](metadata-log.md)
- [Linearizable reads without a lease](linearizable-reads.md)
- [Binding staged changes to objects](transaction-bindings.md)
- [One cluster per warehouse](warehouse-ownership.md)
- [One cluster version](cluster-version.md)
- [Opening the clusters of three releases](release-upgrades.md)
- [Cluster version 6, and fewer feature flags](cluster-version-6.md)
- [Changing the masters, and restarting while one is down](master-changes.md)
- [Online backup](online-backup.md)
- [Query history, audit log and resource groups](history-and-resource-groups.md)
- [The PostgreSQL frontend](postgres-frontend.md)
- [One kernel per function, also for stored plans](stored-function-calls.md)
- [Views that hide rows](view-barriers.md)

## Scheduling and overload

- [The query coordinator](query-coordinator.md)
- [The worker as the unit of execution](worker-tasks.md)
- [Several drivers in one task, and first executions](task-drivers.md)
- [A mailbox per job](job-mailboxes.md)
- [Hedged attempts for short queries](hedged-attempts.md)
- [Budgets for recovery](recovery-budgets.md)
- [CPU scheduler](cpu-scheduler.md)
- [CPU time outside the operators](runtime-overhead.md)
- [CPU time outside tasks, on separate machines](time-outside-tasks.md)
- [The fixed cost of a query is mostly cold code](query-fixed-cost.md)
- [The latency of queries under load](query-tail.md)
- [Overload](overload.md)
- [Memory limits of a statement](memory-limits.md)
- [Stalled tasks](stalled-tasks.md)
- [Workers that lack CPU](slow-workers.md)
- [Splits that queries and workers share](shared-split-blocks.md)
- [A timed simulation of the scheduler](timed-simulation.md)
- [Replicas claim work](claims.md)
- [The job with the least remaining work runs first](remaining-work.md)
- [Skewed joins](skewed-joins.md)

## Network, disks and caches

- [The exchange store](exchange-store.md)
- [Shuffle encoding and partitioning](shuffle-encoding.md)
- [Pushed against pulled shuffle](pushed-shuffle.md)
- [Copying a shuffle by range](range-copies.md)
- [Relays for small shuffles](shuffle-relays.md)
- [Priorities on the network between workers](network-priorities.md)
- [Sharing the blob store](store-congestion.md)
- [S3 limits that came from Garage](s3-limits.md)
- [Checkpoints on a busy blob store](checkpoint-latency.md)
- [Kafka and S3 as they are operated](real-services.md)
- [Lambdas, and the abbreviations of other systems](lambdas.md)
- [Queries on live data](live-queries.md)
- [A join of ten times the memory beside the views](spilling-join.md)
- [The workers' disks as one cache](cluster-cache.md)
- [One logged placement map](placement-map.md)
- [A shard store that only replicas write](shard-store.md)
- [Joins and aggregations without a shuffle in each execution](partition-cache.md)
- [Derived data](derived-data.md)
- [Projections on shards](projections-on-shards.md)
- [Projections on a new cluster](projection-cold-start.md)
- [One input type for scans, and one handler per statement](scan-interface.md)
- [An independent test of derived data and batch features](batch-feature-test.md)

## Planning

- [SQL front end: how much of Calcite to use](sql-front-end.md)
- [The optimizer works on plan records](optimizer.md)
- [Rewrites that remove a shuffle or repeated work](plan-rewrites.md)
- [Top-N over millions of groups](top-n-aggregation.md)
- [Top-N from a table's frequent groups](frequent-groups.md)
- [Hot keys in windows and outer joins](hot-keys.md)
- [Recursive queries, and other queries that run during planning](planning-time-queries.md)
- [Rows with several consumers](shared-rows.md)
- [Queries on other schemas](untuned-queries.md)

## Execution

- [Vector representation and batch ownership](vectors.md)
- [Expression evaluation](expression-evaluation.md)
- [The scale of computed NUMERIC values](numeric-scale.md)
- [The padding of CHAR values](char-padding.md)
- [Catalog queries on many tables](catalog-scans.md)
- [dbt and Superset](dbt-and-superset.md)
- [Hash tables, aggregation and joins](hash-tables.md)
- [Dense integer keys](dense-keys.md)
- [CPU time inside tasks](task-cpu.md)
- [Aggregates that do not depend on order](reproducible-aggregates.md)
- [Sort, top-N and window functions](sort-and-window.md)
- [Sorting on all cores](parallel-sort.md)
- [JSON, regular expressions and other slow kernels](function-kernels.md)
- [Timing every operation against DuckDB](kernel-matrix.md)
- [Partitioning the input of a large partial aggregation](deferred-aggregation.md)
- [The CPU time of uncached queries](uncached-cpu.md)

## Tables and files

- [Parquet encodings and the column cache](parquet-encodings.md)
- [Parquet pages or lighter encodings on the workers' disks](local-encodings.md)
- [The sort and the writer of a wide join](parquet-writer.md)
- [Scans and the column cache at 170 million rows per core](column-cache.md)
- [Reuse of partial aggregates](aggregate-reuse.md)
- [Top-N bounds in scans](top-n-pruning.md)
- [Preparing and ordering table commits](table-commits.md)
- [Group commit of small inserts](group-commit.md)
- [Fewer bytes in large writes](table-write-bytes.md)
- [UPDATE, DELETE and MERGE](row-changes.md)
- [Row changes with deletion vectors](merge-on-read.md)
- [Wrong estimates, and values known only at run time](wrong-estimates.md)
- [Joins that tested every pair](nearest-row-joins.md)
- [Retained snapshots, column changes and conflicts of rewrites](table-history.md)
- [Metadata of tables with 250,000 files](large-tables.md)
- [Readers outside the cluster](external-readers.md)
- [Writers outside the cluster](external-writers.md)
- [Files and tables of other systems](foreign-files.md)
- [COPY and CSV files](text-files.md)
- [One rule for CSV headers](csv-headers.md)
- [Catalogs of other systems](foreign-catalogs.md)
- [Avro defaults that arrive after their events](avro-evolution.md)
- [Reading and writing one text file in parallel](parallel-text-files.md)

## Streams

- [Reading JSON from Kafka](json-and-kafka.md)
- [Stream checkpoints](stream-checkpoints.md)
- [Outputs that start, fail and lag alone](independent-outputs.md)
- [Checkpoints that commit without the blob store](staged-checkpoints.md)
- [Any query as a view](incremental-views.md)
- [Upsert sources, Debezium and schema registries](change-sources.md)
- [An independent test of change sources, table views and packs](change-source-test.md)
- [Views over tables](table-changes-in-views.md)
- [Exactly-once Kafka sinks](kafka-sinks.md)
- [Operators and state of incremental views](incremental-operators.md)
- [Alignment, hot keys and slow workers](stream-alignment.md)
- [Stream state and view files](stream-state.md)
- [View state beyond memory](stream-state-trees.md)
- [Changing a view's parallelism](stream-rescaling.md)
- [Top-N and sessions on large keys](large-keys.md)
- [Nexmark beside Flink](nexmark.md)
- [Objects per checkpoint](stream-object-count.md)
- [Placing streams around what is unreachable](stream-placement.md)
- [Error tables, privileges and the history of streams](stream-safeguards.md)
- [Offsets that Kafka cannot confirm](unconfirmed-kafka-offsets.md)

## Clients

- [Batches of inserts, savepoints and temporary tables](client-sessions.md)

## Testing

- [The black-box fault suite](fault-suite.md)
- [An independent check of the promises](final-check.md)
- [Streams that did not resume after a broker's pause](stall-after-broker-pause.md)
- [Idle partitions and the watermark](idle-partitions.md)
- [Checking SQL results](sql-conformance.md)
- [Random scripts against PostgreSQL](random-scripts.md)
- [Test tiers](test-tiers.md)
- [The time of the test suite](ci-time.md)
- [The CPU time of the test suite](ci-cpu-time.md)
- [Fixes that wait for a run of the whole suite](pending-fixes.md)
