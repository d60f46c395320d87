/** Decimal algorithms and the domain checks that casts and arithmetic share. */
package io.crossdock.execution.function.numeric;
