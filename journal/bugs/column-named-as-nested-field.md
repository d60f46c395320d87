# A column with the path of a nested field caused an internal error

**Who found it.** A model-run test of colliding names in DDL at f0d47fe.

**How it showed.** `CREATE TABLE t (a integer[], "a.element" integer)` failed with XX000, and so did such a materialized view.

**Cause.** Iceberg indexes fields by their dotted paths, and its `ValidationException` was not translated.

**Fix.** The statement fails with 42701 and the name.

**Not reproduced.** XX000 was also reported for a name that another kind of object has. It did not occur in 552 combinations of a statement
and an existing object, or in about 16,000 random DDL transactions on four names.

**Test.** `extensions.slt`.
