/** Comparison operators, IN lists and quantified comparisons. */
package io.crossdock.execution.function.comparison;
