/** The common parts of the benchmarks' text and JSON reports. */
package io.crossdock.bench.report;
