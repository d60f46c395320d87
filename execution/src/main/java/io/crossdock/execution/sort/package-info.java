/** External sort and top-N. */
package io.crossdock.execution.sort;
