/** Turns plan trees into operators and runs them as tasks. */
package io.crossdock.execution.pipeline;
