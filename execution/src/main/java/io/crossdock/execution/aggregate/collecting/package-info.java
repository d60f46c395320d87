/** Accumulators that keep a group's values, or a sketch of them. */
package io.crossdock.execution.aggregate.collecting;
