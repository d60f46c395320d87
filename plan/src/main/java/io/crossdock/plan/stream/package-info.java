/** The plans of materialized views and sinks. */
package io.crossdock.plan.stream;
