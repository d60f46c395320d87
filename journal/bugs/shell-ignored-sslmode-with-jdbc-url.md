# `crossdock sql` ignored `PGSSLMODE` with a JDBC URL

**Who found it.** An independent model-run test of access control at 39e6f95.

**How it showed.** With `CROSSDOCK_JDBC_URL` and `PGSSLMODE=verify-full`, a statement ran without TLS.

**Cause.** `ConnectionSettings` passed no variables to the driver for a URL. `--directory` ignored the environment too.

**Fix.** The variables apply in all three cases. A parameter of the URL, or a value of the cluster's directory, overrides
them.

**Test.** `OperationsTest.sslModeAppliesToJdbcUrl`.
