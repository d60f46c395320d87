/** Expressions, operators, keyed state and the CPU scheduler. */
package io.crossdock.execution;
