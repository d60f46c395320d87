/** The table in which each category declares its functions and their signatures. */
package io.crossdock.execution.function.definition;
