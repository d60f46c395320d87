# Node totals showed hidden work, and the shell trusted any server

**Who found it.** A model-run review of the documented defaults of 75268793.

**How it showed.** Any role could measure a view's hidden rows in `system.nodes`. `crossdock sql` sent an LDAP password to a server whose certificate it had not verified.

**Cause.** The table was public, and the shell had libpq's default, `prefer`.

**Fix.** The usage columns need a superuser. Beyond loopback, the default is `verify-full`. A query's duration cannot be hidden from the role that waits for it.

**Test.** `PrivilegeTest.totalsOfNodesExcludeTheWorkOnHiddenRows` and `ConnectionSettingsTest`.
