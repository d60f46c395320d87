/** The cooperative CPU scheduler of a worker. */
package io.crossdock.execution.scheduler;
