# One master's stalled disk stopped all commits, or its streams

**Who found it.** An independent model-run test of the core at f0d47fe.

**How it showed.** While the leader's file system was frozen with `fsfreeze`, no master committed a write or a checkpoint. With a
follower's frozen, its streams stopped. There was no failover in 50 s, and `system.nodes` listed all masters as running.

**Cause.** Ratis commits only up to the leader's own flush index, and has no timeout for a write. Heartbeats and the probes
between masters need no disk, so the master kept its leadership and its leases.

**Fix.** `DiskProbe` writes one byte synchronously every 2 s. While such a write has lasted over 10 s, the master sends no Raft
calls, answers no probes and is not ready. An exit was rejected, because a stall of shared storage would then end all masters.
Cost: one small write every 2 s, and during such a shared stall, reads stop as well as writes.

**Test.** `StalledDiskTest`, in which a FIFO blocks only the probe's write. The case with `fsfreeze` was rerun by a script.
