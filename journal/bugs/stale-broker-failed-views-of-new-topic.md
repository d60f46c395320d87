# A stale broker failed the views of a new topic

**Who found it.** An independent model-run test of faults at 7144cd23.

**How it showed.** A broker that had lost its controller missed a topic's creation. After a restart of their job, 4 of 16 views stayed failed with "topic does not exist".

**Cause.** A reader counted ten such replies of one client, which kept asking the same broker.

**Fix.** Each such reply replaces the client, and the reader fails only if most brokers lack the topic.

**Test.** `MissingTopicTest`.
