# One slow join stops the other outputs of its source

**Who found it.** The project's own record. An independent model-run test of overload reproduced it at 39e6f95.

**How it showed.** A plain view lagged by more than 60 s while another view of its source loaded a joined query.

**Cause.** All outputs of a source share each checkpoint, which waits for the joined tables.

**Fix.** The source task waits 3 s for a load. The output then passes the barriers with unchanged offsets, while its load shares
the task with the other outputs. Each acknowledgement names the oldest snapshot that is still being loaded, so that the master
keeps its files.

A table can change again during the load. Loading it again at once would starve the output, and using the old snapshot would miss
rows that were committed long before an event. So the output gets a reader that stops at the topic's end as of the start of the
load, and reads that far before the next load. A shorter load delays the next barrier by its own duration, up to 1 s. Otherwise a
load that fills each interval would leave no time for events.

The cost is a Kafka consumer for each slow load, for whose start the next barrier waits up to 3 s. Such an output is behind the
others, so a query of both sees different prefixes. The checkpoint timeout no longer ends a load that hangs.

**Test.** `SourceFaultTest.slowJoinDelaysNoOtherView` and `slowJoinAdvancesWhileItsTableChanges`.
