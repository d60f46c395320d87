/** Estimates of cardinality, selectivity and cost. */
package io.crossdock.sql.optimizer.cost;
