/** Window functions and frames. */
package io.crossdock.execution.window;
