/** Checkpoints, placement and Kafka offsets of stream jobs. */
package io.crossdock.streaming;
