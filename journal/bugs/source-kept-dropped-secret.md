# A source kept the value of a dropped secret

**Who found it.** The project's own record. An independent model-run test of access control reproduced it at 39e6f95.

**How it showed.** After `DROP SECRET`, the source still sent the old password, and no statement could change it.

**Cause.** A source stores the secret's ciphertext, and the drop did not look for it.

**Fix.** `DROP SECRET` fails with 2BP01 while a source uses the secret.

**Test.** `SourceFaultTest.refusesToDropSecretOfSource`.
