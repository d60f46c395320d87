# A node started with an expired certificate

**Who found it.** An independent model-run test of the operator's tools.

**How it showed.** A master with an expired certificate neither joined nor exited, and the other nodes logged failed handshakes.

**Cause.** Only its peers verified a node's certificate.

**Fix.** A master or worker checks the validity period of its own certificate before it listens, and exits with the date.
A certificate that expires later does not stop a running node, whose open connections still work.

**Test.** `NodeCommandsTest.refusesACertificateOutsideItsValidityPeriod`.
