/** Aggregate functions and the aggregation operators. */
package io.crossdock.execution.aggregate;
