# A view's definition was visible without USAGE on its schema

**Who found it.** An independent model-run test of access control.

**How it showed.** A role with `SELECT` on a view, but no access to its schema, read the query and its constants in the catalogs.

**Cause.** The check of definitions ignored the schema, unlike that of rows.

**Fix.** `system.tables` and the PostgreSQL catalogs use `AccessControl.canReadDefinition`, which requires both privileges.

**Test.** `PrivilegeTest.definitionOfViewRequiresUsageOfSchema`.
