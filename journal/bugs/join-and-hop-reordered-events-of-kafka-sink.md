# A left join or HOP reordered the events of a Kafka sink

**Who found it.** An independent model-run test of connectors at 5caccb41.

**How it showed.** With a `LEFT JOIN` of a table, 100 of 100 keys of an upsert topic ended with their first event. With `HOP`, a key ended with an earlier event.

**Cause.** Every plan of one stage was taken as ordered. But a join returns the unmatched rows of a batch last, and `HOP` returns a batch once for each window.

**Fix.** Only filters, projections and `TUMBLE` count as ordered. Any other final stage that appends carries the index of its input row, and sorts each batch by it. That also corrects stored plans. It costs one counting sort and one copy of each batch that is out of order, also in appending views and table sinks.

**Test.** `KafkaSinkTest.keepsTheOrderOfEventsThroughStatelessOperators`.
