# A node did not start with an expired certificate that its peers accept

**Who found it.** An independent model-run review of the access control fixes.

**How it showed.** Nodes with an expired self-signed certificate, which is also their `--tls-ca-file`, ran queries at 39e6f95 and exited at f0d47fe.
An expired certificate of another node in the keystore or the CA file had no effect.

**Cause.** The check at startup assumed that no peer accepts an expired certificate. The JDK does not check the dates of a trust anchor.

**Fix.** The check skips a certificate that is self-signed or among the node's authorities.

**Test.** `NodeCommandsTest.refusesACertificateOutsideItsValidityPeriod`, whose refused certificate is now signed by an authority.
