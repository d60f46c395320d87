/** Parquet, Kafka, JSON and CSV sources and sinks. */
package io.crossdock.connectors;
