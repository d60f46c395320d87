/** Hash joins, their spilling and their runtime filters. */
package io.crossdock.execution.join;
