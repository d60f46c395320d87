/** The checkpoint coordination of stream jobs. A job maintains all outputs of one source. */
package io.crossdock.streaming.checkpoint;
