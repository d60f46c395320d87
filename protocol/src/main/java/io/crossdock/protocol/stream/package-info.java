/** Messages between the coordinator of a stream job and its workers. */
package io.crossdock.protocol.stream;
