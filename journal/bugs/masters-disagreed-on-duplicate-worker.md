# Masters listed different processes for one worker name

**Who found it.** An independent model-run test of 20858241.

**How it showed.** A second `worker-1` reached one of three masters. That master listed it, and the others listed the first process, which
logged nothing. Two processes with equal incarnations kept replacing each other. No query was wrong.

**Cause.** Each `WorkerRegistry` decided alone, accepted an equal incarnation, and refused a worker only by closing its connection.

**Fix.** All masters order the processes of a name by incarnation and then address. A master sends the lesser one `WorkerDisplaced`; it
leaves all masters, logs the cause and exits. The master first waits for a further heartbeat of the greater one. Otherwise the registration of a
crashed process would stop its replacement on a machine with an empty disk and an earlier clock.

Refusing whichever process registers second was rejected: masters see registrations in different orders, and so disagree.

A supervisor's restart at first made the displaced process the later one, so the two alternated for ever, and each change lost running tasks. The displaced process now
leaves the file `displaced` in its data directory, and its next start keeps its incarnation. It exits again while the other runs, and joins once that is gone.
A local cluster deletes that file when it starts a worker, because it waits for a new incarnation.

**Limits.** Two processes that reach no common master both run until they do. Each master then has one worker of that name, at its own address.
A supervisor that gives each start an empty data directory still makes the two alternate. Only its address distinguishes such a start from a replacement.
A master could remember the displaced address, but one that has restarted would then stop the other process, and both would exit.

**Test.** `DuplicateWorkerTest`, with an expected failure for each limit.
