/** Reads Kafka topics, for streams and for bounded scans. */
package io.crossdock.connectors.kafka;
