/** The seeded datasets and the SQL text of the workloads. */
package io.crossdock.bench.data;
