# A master that was cut off from all workers kept its streams and jobs

**Who found it.** An independent model-run test of the core suspected it from the code, and another reproduced it at 082ba95.

**How it showed.** A proxy dropped the traffic between the only worker and one of three masters. That master's view and durable job
made no progress for the 70 s of the fault, and `system.jobs` and `system.nodes` listed everything as running.

**Cause.** A lease moved only when its master was fenced, which depends on the probes between masters alone.

**Fix.** A probe's reply has the master's worker count. A master that has had no worker for 10 s, while another has had one, transfers
its leases in a new epoch. Fencing it instead would not last, because a master with a quorum registers again at once.
Cost: one more field in the reply. A master that reaches only some workers keeps its jobs, and runs them on those.

**Test.** `MasterWithoutWorkersTest`, with a durable job. The case with a stream and the proxy was rerun by a script.
