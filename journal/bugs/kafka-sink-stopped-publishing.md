# A Kafka sink stopped publishing after network partitions

**How it showed.** One run of the fault scenario `WORKER_PARTITIONS` ended with "partitions with unpublished events after 180 s: [0, 1, 2, 3]". Its logs were lost. That check follows the one of all views and table sinks,
so the job was committing, and only its Kafka sink was behind.

**The trigger is not known.** It did not recur in one run of the scenario, nor in about 35 of its faults with 11 Kafka sinks, which were checked after each fault. The reading of the code found two ways into that state, and both are fixed.

| Way | Fix |
| --- | --- |
| A publication had no timeout in the coordinator. If its thread hung, or ended by an `Error` or an interrupt, the sink counted as publishing for ever. Only a new epoch or a backlog of 128 checkpoints restarted it, and the scenario's last three faults cause neither, nor does a topic without new events | The worker reports each transaction. After 30 s without one, the next worker takes over, and its producer fences the previous one. Reports carry the attempt, so a late one has no effect. Each timeout doubles the next |
| An internal or memory error restarts the sink, and the fifth in a row stops it. Each restart chose the same worker, so a defect of one worker that lasted a second stopped the sink for good | Each restart takes the next worker |

**Wrong guesses.** The first suspects were the deployments that start and stop at a barrier, and the removed `RestartThrottle`. The scenario runs no statement on a stream after its start, and a stalled deployment
ends the epoch after 20 s. The suspension at 128 checkpoints, the fencing of paused publishers, and the deletion of uncommitted directories were traced without a finding.

**Test.** `CheckpointSimulationTest` now has a Kafka sink, whose publishers hang, continue late and fail. Without the timeout, seed 9 never publishes all events.
A failed scenario now prints each output's state, backlog and error, the last checkpoints, and the coordinators' last warnings.
