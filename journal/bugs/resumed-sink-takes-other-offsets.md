# A resumed sink started at another sink's offsets

**Who found it.** An independent model-run test of streams at 39e6f95.

**How it showed.** Two sinks divided a topic by their filters. Both were dropped, with a checkpoint in between, and resumed. The
first lost the events of that checkpoint.

**Cause.** `resume` took the highest offset of all dropped sinks of the table.

**Fix.** A dropped sink's record now has its filter and its start offsets. A new sink continues the record with its name or
filter, and otherwise any; candidates with different offsets are 55000. A record is removed when its successor is dropped. The
records of earlier releases have no filter, and count as overlapping every sink.

**Test.** `StreamHistoryTest.resumesEachSinkAtItsOwnOffsets`.
