# A resumed sink repeated the events of its successor

**Who found it.** An independent model-run test of the fix of [resumed offsets](resumed-sink-takes-other-offsets.md). No release has it.

**How it showed.** Sink `a` was dropped and resumed as `b` with another filter. After `b` was dropped too, resuming with the name
or filter of `a` wrote the events of `b` again. A third name and filter was refused as ambiguous.

**Cause.** Only a successor with the same name or filter removed the record of `a`, so `a` and `b` looked like sinks that divide
the topic.

**Fix.** A drop marks the one record that ends where the dropped sink started. `resume` prefers unmarked records. If only a marked
one matches, it is 55000 without `allow_duplicates`. Removing that record was rejected: if the two filters do divide the topic,
`a` would lose events. The record has one more field.

**Test.** `StreamHistoryTest.resumesAfterTheLatestOfSeveralVersionsOfASink`.
