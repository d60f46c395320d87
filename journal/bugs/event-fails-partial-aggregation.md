# One event failed a view in its partial aggregation

**Who found it.** An independent model-run test of streams at 39e6f95.

**How it showed.** The JSON number `1e9999999999` as a group key or `DISTINCT` value, or `1e-9000` in `stddev`, failed the view
at every attempt.

**Cause.** The partial aggregation runs outside the isolation of events and of groups. The JSON number has no hash, and the
square of the `NUMERIC` exceeded the largest scale of a state.

**Fix.** `AggregationInputCheck` hashes JSON keys and arguments inside the isolating pipeline, so those are hashed twice. A
state may have the scale of a square. `approx_percentile` with a variable fraction is refused when the view is created.

**Test.** `StreamIsolationTest.isolatesEventThatAnAggregationCannotProcess`.
