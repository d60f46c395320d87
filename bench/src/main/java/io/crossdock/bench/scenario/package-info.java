/** Repeatable failure and overload scenarios, each of which checks its answers and its targets. */
package io.crossdock.bench.scenario;
