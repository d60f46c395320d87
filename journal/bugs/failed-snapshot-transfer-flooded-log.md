# A follower's loss during a snapshot transfer flooded the leader's log

**Who found it.** An independent model-run test of the dependencies at 39e6f95.

**How it showed.** The leader logged 2 MB/s of stack traces.

**Cause.** Ratis repeats a failed transfer without a delay, and the follower keeps the directory of each attempt.

**Fix.** A failed transfer returns to Ratis after 2 s. A follower that accepts a chunk deletes the directories of other
transfers.

**Test.** `SnapshotTransferTest` covers the delay.
