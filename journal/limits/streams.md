# Limits of the promises about streams

The requirements are that each event affects the output exactly once, within 30 s on a healthy cluster, and that overload drops no
event. These are the decisions on the conditions that the manual adds to them.

## Joined tables and retention

The condition belongs to the check, not to the promise. The fault suite compares a view with its batch query, which is defined only
for fixed tables and no expiry. Offsets, state and rows commit in one log entry whatever the query is, so an event also has exactly one
effect while a table changes: that of the snapshot that it was joined with. Revising earlier output would give an event a second
effect. `SourceFaultTest.slowJoinAdvancesWhileItsTableChanges` counts each event beside such changes. Retention is off by default,
and deletes only what its owner has asked for.

## Invalid events and failing groups

Kept. An event that cannot be converted has exactly one effect, an error row with its offset and whole payload, in the same commit.
The alternatives are to invent a value or to let one producer stop the source. A failing group keeps its state and has an error row, and
returns with all of its events once it can be computed; the batch query would fail as a whole. `SELECT` on a source omits the same
events, so that it equals a view of the source. It stores and consumes nothing, so it loses no event.

## A new output starts at the first retained record

Partly wrong, and [fixed](../bugs/first-output-skipped-deleted-startup-offsets.md): the first output of a source with explicit startup
offsets could skip events that nothing had read. With `'earliest'`, the default, the first retained record is what the user asks for.
The refusal was [then narrowed](../bugs/first-view-of-trimmed-topic-was-refused.md) to the offsets of a consumer group.
A later output of a running source gets a notice, because every source outlives Kafka's retention, and a refusal would prevent any new
view of it. `SWAP` refuses to replace a complete view by such a one.

## Sinks with overlapping filters

Kept. Two sinks are two queries, and each appends its result exactly once, as two `INSERT` statements would. An event that matches
both filters has two rows by the user's definitions, which is the intent in a table of alerts with one sink per rule. The check only
catches the accident of creating the same sink twice. Whether filters with functions and joins are disjoint cannot be decided, so the
strict form would refuse sinks that do divide a topic.

## Kafka's retention, and lag beyond a view's retention

Kept. The backlog of an overload stays in Kafka, and no reader can recover what Kafka deletes; the output then stops with an error, and
only `SKIP MISSING OFFSETS` continues it. An event whose windows have all expired changes no row: without the lag, it would have been
counted in windows that are deleted by now. The view is the same in both cases, and the error table keeps the payload.

## Outputs that wait for another

Wrong for joined tables, and [fixed](../bugs/slow-join-delays-other-outputs.md): the others wait at most 3 s for each load.

At first kept for a rescale, an erasure or an upgrade of a view's state. A version that rewrote the state outside the checkpoints was built and
removed. The other outputs continued, but `StreamRecoveryTest.survivesWorkerFaults` then failed, because it requires a view and a sink
of one source to show the same prefix in every state, also during a rescale. Both properties cannot hold while the view takes no
events. The wait follows an owner's statement, ends with the rewrite, and loses no event. Rewriting a few files per checkpoint
would give both, but key groups would have to share files and their deletion vectors; that was not tried.

It is now [fixed for large views](../bugs/state-rewrite-stalled-other-outputs.md). Only a short rewrite keeps the wait and the common prefix.
