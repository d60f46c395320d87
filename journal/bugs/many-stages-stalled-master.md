# One query with many stages stalled its master

**Symptom.** Ten `WITH` queries that each read their predecessor twice gave 1,280 stages. Other sessions waited up to 40 s, and a timeout of 10 s took effect after 42 s.

| Cause | Fix |
| --- | --- |
| `JobRegistry.listJobs` awaited the job's lock under the monitor that every new statement needs | It copies the list, and then summarizes |
| The lock's holder applied events until the queue was empty, which it never was | The lock is fair, and its holder yields to a waiting thread |
| Each candidate task counted the drivers of every stage | A dispatch collects the stages that have drivers |
| Each reference inlined its query | A repeated query that inlines another four times is computed once. Always doing that, as PostgreSQL does, would keep filters from the scans |

Analysis still expands each reference, so twelve such steps are 54001.

**Tests.** `QuerySchedulerTest.summaryDoesNotWaitForAnEndlessQueueOfEvents`, `SqlFileTest.computesAChainOfWithQueriesOnce`.
