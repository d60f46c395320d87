/** The operators of stream tasks: error isolation, partial aggregation and resumable steps. */
package io.crossdock.execution.stream;
