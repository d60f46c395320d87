/** Types, vectors, encodings, kernels and the memory pool. */
package io.crossdock.vector;
