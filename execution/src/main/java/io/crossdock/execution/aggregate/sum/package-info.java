/** Sums, and the averages and statistical moments that are computed from sums. */
package io.crossdock.execution.aggregate.sum;
