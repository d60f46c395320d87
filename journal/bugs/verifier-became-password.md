# A SCRAM verifier became the password

**Who found it.** An independent model-run test of access control at 39e6f95.

**How it showed.** With a salt of 12 or 32 bytes, the password failed and the verifier's text logged in.

**Cause.** Any text that did not match a pattern with a 16-byte salt was taken for a password.

**Fix.** A salt has up to 768 bytes. Text with the prefix of a verifier is a valid verifier or fails with 22023, as does a password that is empty
after normalization, which gave XX000.

**Test.** `ScramVerifierTest`.
