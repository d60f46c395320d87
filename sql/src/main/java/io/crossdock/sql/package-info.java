/** SQL text to a distributed physical plan. */
package io.crossdock.sql;
