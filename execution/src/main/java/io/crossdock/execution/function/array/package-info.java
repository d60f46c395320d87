/** Array functions and operators. */
package io.crossdock.execution.function.array;
