/** Decodes messages that have a schema: Avro, Protobuf and the JSON of Kafka Connect. */
package io.crossdock.connectors.schema;
