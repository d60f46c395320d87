/** Cast kernels and the rules of implicit coercion. */
package io.crossdock.execution.function.cast;
