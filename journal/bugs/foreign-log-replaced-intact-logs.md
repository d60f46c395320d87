# One master's foreign log replaced the logs of both intact masters

**Who found it.** An independent model-run test of the operator's tools at 39e6f95.

**How it showed.** A master that started with the data directory of an earlier cluster was elected, and installed its
snapshot on the other two. A disk from before a restore discarded the writes after the restore in the same way.

**Cause.** The comparison at startup used only terms and indexes, which repeat in another history. The warehouse claim was
checked only after Raft had run.

**Fix.** Each registration of a master logs a random marker. A starting master compares the markers that it has applied with
those of each peer, and stays out of Raft if they contradict each other. If it contradicts a majority, it exits. Format: a
new keyspace with at most 1,000 markers; a log without markers opens unchanged.

**Test.** `RaftMetadataLogTest.logOfAnotherHistoryIsRefused` and `LogLineageTest`.
