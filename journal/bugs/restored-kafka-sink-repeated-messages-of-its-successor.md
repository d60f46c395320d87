# A restored Kafka sink repeated the messages of its successor

**Who found it.** An independent model-run test of histories at ea623adf.

**How it showed.** A sink was dropped and resumed after a backup, or after its restore. The restored cluster published 100 of 200 events again, without an error.

**Cause.** A resumed sink has a new transactional id, and a publisher read only the progress record of its own.

**Fix.** A resumed sink stores the ids and last checkpoints of its predecessors. Its first transaction requires that their records are unchanged, and marks them as continued. Sharing one id would compare the checkpoint ids of different jobs.
A sink with several inputs can have a successor for each, so one that resumes only some of them accepts that mark; the first version failed the second of them.
That let both clusters split the sink. So a successor now also marks each input that it resumes, by the id of its source, and accepts the sink's mark only if none of its own inputs has one.

**Test.** `KafkaSinkLifecycleTest.resumedSinkAndItsPredecessorShareTheirProgress` and `successorOfOneSourceFailsIfAnotherClusterHasContinuedThatSource`.
