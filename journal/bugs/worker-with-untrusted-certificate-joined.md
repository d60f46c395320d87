# A worker with an untrusted certificate joined the cluster

**Who found it.** An independent model-run test of access control at 39e6f95.

**How it showed.** A worker with the node secret and a self-signed certificate for another host registered and ran tasks.

**Cause.** Only the initiator of a connection verifies a certificate, and the worker connects to the master.

**Fix.** With TLS, the master sends a request to the worker's advertised address before it accepts the registration. A first
attempt verified nothing, because the transport reused the worker's own connection, so the request has a new one. That costs one
handshake per registration. A check by each node of its own certificate was rejected, because it would use that node's
authorities. A connection's initiator is still authenticated only by the node secret.

**Test.** `ForegroundNodesTest`.
