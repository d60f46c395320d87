/** The entry point and classpath of the unmodified Apache Kafka brokers of a local cluster. */
package io.crossdock.broker;
