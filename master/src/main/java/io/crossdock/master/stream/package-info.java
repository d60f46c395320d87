/**
 * The statements, checkpoint coordination and system tables of stream jobs. A job maintains all
 * outputs of one source.
 */
package io.crossdock.master.stream;
