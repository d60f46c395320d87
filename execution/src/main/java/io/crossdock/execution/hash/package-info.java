/** Hash tables and hash partitioning of keys, for aggregations, joins and stream state. */
package io.crossdock.execution.hash;
