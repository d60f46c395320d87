/**
 * The checkpoint coordination of stream jobs. A job maintains all outputs that its sources connect.
 */
package io.crossdock.streaming.checkpoint;
