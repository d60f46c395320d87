# A view ignored a falling expression of now()

**Who found it.** A model-run comparison of the documents' promises at 5caccb41.

**How it showed.** After the end of summer time, a view with `ts > localtimestamp - INTERVAL '30 minutes'` lacked rows of its query for an hour. With `now() - INTERVAL '1 month'`, it lacked them for up to three days in March.

**Cause.** `KeyedTimeFilter` discarded each row that its threshold had passed, and so had to keep the threshold's highest value.

**Fix.** The filter samples its threshold for the next 4 days. It keeps the passed rows that a fall will reach in a second store, and returns them at the fall.
The planner enables that for a threshold that falls within 400 days, from cluster version 5. An earlier plan does not get it, because its state can lack the rows that a later retraction would need.

**Cost.** Such a condition with `<` now revises, so a later `min` or `max` stores its input. A restore shortly before a fall emits the kept rows twice, with opposite weights.

**Still open.** An output that only appends keeps the rows that `<` has released. A sink cannot retract them, and a view that revised would refuse the sinks that read it today. Delaying the rows until the threshold cannot fall again would differ from the query too.
The same holds before a lookup, which could not repeat its result. `FallingThresholdTest.viewThatOnlyAppendsFollowsLocalTimeInAutumn` is expected to fail.

**Test.** `FallingThresholdTest`.
