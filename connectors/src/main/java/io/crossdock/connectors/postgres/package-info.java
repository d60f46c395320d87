/** Reads the tables of PostgreSQL catalogs. */
package io.crossdock.connectors.postgres;
