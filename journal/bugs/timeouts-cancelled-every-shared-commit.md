# After a stall, timeouts cancelled every shared commit

**Who found it.** An independent model-run test of overload at 5caccb41.

**How it showed.** 500 clients with a `statement_timeout` of 2 s inserted single rows. After one pause of the worker for 3 s, no insert succeeded again, and 57014 arrived after up to 30 s.

**Cause.** One member's timeout cancelled its whole group, even before the write had started, and after three such groups each member committed alone. Hundreds of commits then waited in `CommitQueue`, which ignored cancellation and scanned all tickets in each waiter at each log entry.

**Fix.** A cancelled member leaves a waiting group. The members of a cancelled write always join the next group, whose write has a grace period after one member's cancellation: 250 ms, doubled with each repetition up to 8 s. Without it, some member's timeout expires during every write. `CommitQueue` lists a commit's predecessors once, and its wait can be cancelled.
The cost: a cancellation can take that grace period longer, and the insert can then succeed.

**Test.** `GroupCommitTest.cancellationsOfWaitingMembersDoNotSplitTheirGroup` and `membersOfACancelledWriteCommitTogether`; `CommitQueueTest.cancellationEndsTheWaitForEarlierTickets`.
