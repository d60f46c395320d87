/** Measures the CPU time of streaming queries, beside Flink. */
package io.crossdock.bench.nexmark;
