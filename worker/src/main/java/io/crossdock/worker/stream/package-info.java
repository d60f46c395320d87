/** The source and keyed tasks of stream jobs. */
package io.crossdock.worker.stream;
