# The search path used schemas that PostgreSQL omits

**Who found it.** The project's test of batch features found the first case, and its fix the other two.

**How it showed.** A schema without `USAGE` in `search_path` gave 42501 instead of being skipped. With a path of no existing schema, such as a misspelled one, `DROP TABLE t` dropped `public.t`. `current_schemas` returned only the first schema.

**Cause.** `StatementScope` searched the path without regard to privileges, and fell back to `public`.

**Fix.** `listUsableSchemas` is the one path of relations, functions, new objects and `current_schemas`. An empty path finds nothing. A view keeps the schemas to which it is bound.

**Test.** `ViewBindingTest.searchPathSkipsASchemaWithoutUsage` and `searchPathWithoutASchemaFindsNoRelation`.
