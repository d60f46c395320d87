/**
 * The syntax tree. Calcite's nodes give the structure of a query. Every scalar expression is a
 * column name or a {@link io.crossdock.sql.syntax.ConstructCall}, which Calcite cannot interpret,
 * so it can neither type nor simplify it.
 */
package io.crossdock.sql.syntax;
