/**
 * Calcite's algebra to a logical plan. Types are assigned here, bottom-up, by the function and
 * aggregate registries. A quoted literal has the type UNKNOWN until its context gives it one.
 */
package io.crossdock.sql.conversion;
