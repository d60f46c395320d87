/** Keyed state, pre-aggregation and error isolation for materialized views. */
package io.crossdock.execution.stream;
