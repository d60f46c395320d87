# The cluster run after the redesigns

## Questions

Written before the machines started.

1. What is the analysts' p95 on 40 separate workers after 10 minutes of warm-up under load, and in the first 5 minutes after the load? At `75268793` they were 63.5 s and infinite.
2. Do all conditions hold at 200,000 events/s?
3. Which costs grow from [8 workers](trial-runs.md) to 40 at the same data per core: the tail of a stage, the requests of a shuffle, the builds of projections, or the checkpoints?

The trial cannot answer these, because it has a fifth of the peers per stage and of the events.
