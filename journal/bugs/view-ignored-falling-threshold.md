# A view ignored a falling expression of now()

**Who found it.** A model-run comparison of the documents' promises at 5caccb41.

**How it showed.** After the end of summer time, a view with `ts > localtimestamp - INTERVAL '30 minutes'` lacked rows of its query for an hour. With `now() - INTERVAL '1 month'`, it lacked them for up to three days in March.

**Cause.** `KeyedTimeFilter` discarded each row that its threshold had passed, and so had to keep the threshold's highest value.

**Fix.** The filter samples its threshold for the next 4 days. It keeps the passed rows that a fall will reach in a second store, and returns them at the fall.
The planner enables that for a threshold that falls within four years, from cluster version 5. An earlier plan does not get it, because its state can lack the rows that a later retraction would need.

**Cost.** Such a condition with `<` now revises, so a later `min` or `max` stores its input. A restore shortly before a fall emits the kept rows twice, with opposite weights.

**Test.** `FallingThresholdTest`.

## A view that only appended

The first fix left such a view unchanged, because a view that revised would refuse the sinks that read it. Its rows stayed until the threshold returned.

| Option | Assessment |
| --- | --- |
| Refuse the sinks | `ts < now() - INTERVAL '1 day'` in a zone with summer time is ordinary use |
| Delay the rows until the threshold cannot fall again | The view differs from its query before the fall instead |
| **The view revises, and a sink omits the retractions** | Each retracted row returns, so the sink needs only the rows that are absent now |

The view's plan has `retractsOnlyAtFalls`, and so has that of a view which reads it and otherwise appends. A reader that must append gets a `KeyedRetractionFilter`. It stores each retraction, and cancels the row's next insertion.
It applies only the sum of a checkpoint's changes, because the scan of a resumed reader inserts and retracts the rows of each rewritten file in any order.

A cluster of processes ran such views with six table sinks and two Kafka sinks through a fall, with pauses, a rescale, an erasure and kills of both workers and the master. Each sink had each of 195,001 events once.

**Cost.** Such a view keeps its rows as keyed state, with deletion vectors, and each appending reader has one more keyed stage.

**Test.** `FallingThresholdTest.viewFollowsLocalTimeInAutumn` and `sinkAppendsAReturningRowOnce`.

## Missed falls

A model-run review doubted the samples, and two tests confirmed it. `date_trunc('hour', localtimestamp + INTERVAL '5 minutes')` rises and falls between two samples. `now() - INTERVAL '1 year'` falls only on a leap day, which the planner's 400 days could lack.
`ClockThreshold` now samples each operation of the threshold, and bisects to the microsecond of a fall. The planner examines four years.

**Test.** `viewFollowsAFallThatLastsFiveMinutes` and `viewFollowsTheLeapDay`.

## Still open

If a subquery has the condition with `<`, and a lookup follows it, the view keeps the released rows. A retraction would look up a later version of the table, and so could not cancel its row.
A join with the table's changes would give other results than the documented lookup. `viewFollowsAFallBeforeALookup` is expected to fail.
