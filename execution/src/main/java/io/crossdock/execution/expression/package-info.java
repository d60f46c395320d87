/** Compiles expressions into trees of vectorized evaluators and filters. */
package io.crossdock.execution.expression;
