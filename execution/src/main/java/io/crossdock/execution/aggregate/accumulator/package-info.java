/** The accumulator interfaces, and the accumulators that keep one count or value per group. */
package io.crossdock.execution.aggregate.accumulator;
