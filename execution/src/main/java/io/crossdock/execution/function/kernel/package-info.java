/** The interface of a vectorized function, and the helpers that implement it. */
package io.crossdock.execution.function.kernel;
