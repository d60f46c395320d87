/**
 * A syntax tree to Calcite's relational algebra. Calcite provides scopes, grouping checks and the
 * order of the clauses; the classes here replace the name rules in which it differs from
 * PostgreSQL. Types are assigned later, so all values have one placeholder type.
 */
package io.crossdock.sql.validation;
