# One cluster version

**Problem.** The greeting, the worker registration and the log each had a version that had to be equal, so an upgrade stopped every node. The log's version had
stayed 1 through three releases. An earlier master therefore opened a later log, and would drop the components that it does not know. Messages carried Java class names, so moving a class changed the protocol.

Only the chosen options were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How many versions | One for messages and storage; the registration's version is deleted | One per format: each pair needs its own test, and releases raise them together |
| The greeting | Minimum and maximum in the existing 32-bit field | A longer greeting: a node would wait for bytes that `20858241` never sends, and report a timeout instead of the cause |
| Refusing an earlier master | Every log entry and snapshot carries the cluster version, in the field that `20858241` already checks | A keyspace alone, which that release ignores |
| Finding the nodes' versions | From the connections, when the statement runs | Logged registrations: a stopped node can be downgraded after it has registered. So every master must answer, and workers are checked continually |
| Type tags | The class name without its package, and `@TypeTag` after a rename | An annotation on every record: hundreds of lines that repeat names. The schema test finds a forgotten one for stored types; messages have no such test |
| The schema test | Released names must remain | Equality with a checked-in file, which every addition would have to edit. It would also find additions that lack a version check |

**Limit.** The rolling upgrade is tested between two version ranges of one build, and ran once [between two builds under load](master-changes.md#two-builds). No format depends on the version yet.

**Checked once against the build of `20858241`,** with one master. Its worker was refused with both versions in the log. Its master exited on a snapshot of version 4, and on log entries
of version 4 after a SIGKILL; this release then opened that log again. `cluster start-node` runs the cluster's own copy of the build, which made the first two attempts at this check meaningless.

**Draining.** A session's thread blocks in a read while it is idle. Closing the socket's input would wake it, but can truncate a message that is arriving. The draining thread therefore writes 57P01
itself, and a lock decides which thread does. A message that arrives after that decision never runs, so the client can repeat it.

**What went wrong.** Netty wraps a decoder's `IOException`, so the first version logged a stack trace for each reconnection of a refused node, ten times per second.
