/** Functions and operators of dates, times and intervals. */
package io.crossdock.execution.function.datetime;
