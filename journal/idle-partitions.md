# Idle partitions and the watermark

**Problem.** A partition left the watermark as soon as its last chunk had ended at the consumer's cached end offset, and one interval had passed. A silent
broker, a queued fetch and a slow source all look like that. With `allowed_lateness`, their events became error rows.

| Option | Assessment |
| --- | --- |
| An idle partition holds the watermark indefinitely | Loses nothing, but one unused partition stops all final rows, and join state never expires |
| An idle timeout alone | A longer outage, or a burst after a long silence, has the same result as before |
| The time of the last fetch reply | An incremental fetch omits the unchanged partitions, and a stale leader replies too |
| **An idle partition follows the others, up to a confirmed end offset** | Chosen |

Each worker reports the lowest time of all its partitions, and the highest. The coordinator logs the output's highest event time, over all sources, and sends
it with each barrier. A partition takes such a time only if all of these hold:

- The output has read up to the end of the leader's log, so an open transaction and [unreplicated records](bugs/stalled-follower-made-events-late.md) count as unread.
- That offset comes from a leader that [the replicas confirm](stall-after-broker-pause.md), in a request that started at least 10 s after the time was known.
- In those 10 s the partition had no event, and no request failed or was slow. After an outage, producers first send what they have buffered.

The source's own delay is subtracted afterwards. The timeout of 10 s was not tuned: it keeps a final row within 30 s of its last event at the default interval.

**Cost.** Without an idle partition, the watermark advances as before. With one, final rows appear about 15 s later, and a reader sends two requests per second
to the partition's replicas until it has caught up. The log has one more key per output, so that a restart does not forget the highest event time.

**Remaining.** A producer that cannot write for over 10 s, although the leader
answers, looks idle.
