/** Turns the logical plan of a view or sink into a stream plan. */
package io.crossdock.sql.stream;
