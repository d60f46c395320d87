/** Arithmetic operators and mathematical functions. */
package io.crossdock.execution.function.arithmetic;
