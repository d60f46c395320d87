# A REST token outlived its LDAP password

**Who found it.** An independent model-run test of known leads at 5caccb41.

**How it showed.** A token loaded and dropped a table after the directory password had changed.

**Cause.** The signature covered only the stored verifier.

**Fix.** The token of a directory user contains its credentials, encrypted under a key from the node secret, and each request binds with them. That costs one bind per request, as HTTP Basic does, and fails while the directory is down. Refusing tokens to such users would break Spark's login. Masters issue these tokens from version 5.

**Test.** `LdapLoginTest`.

A later independent model-run test showed that `REVOKE ldap_users` made a token from before the finalization valid again. A token without credentials now also needs a role
with a password; see `ExternalCommitTest.refusesATokenWithoutCredentialsOfARoleWithoutAPassword`.
