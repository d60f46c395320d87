/** The operator interfaces, their composition, and the operators that keep no rows. */
package io.crossdock.execution.operator;
