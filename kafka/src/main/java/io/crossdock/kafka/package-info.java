/** The Kafka clients of masters and workers. */
package io.crossdock.kafka;
