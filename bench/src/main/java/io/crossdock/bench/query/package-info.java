/** Runs SQL load over JDBC and checks its results against DuckDB. */
package io.crossdock.bench.query;
