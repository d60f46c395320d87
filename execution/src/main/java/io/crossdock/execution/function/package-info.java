/** Scalar functions and casts: their signatures, resolution and kernels. */
package io.crossdock.execution.function;
