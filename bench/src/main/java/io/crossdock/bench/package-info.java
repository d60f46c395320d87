/** Benchmarks that use the cluster as clients do. */
package io.crossdock.bench;
