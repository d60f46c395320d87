/** String functions and LIKE patterns. */
package io.crossdock.execution.function.string;
