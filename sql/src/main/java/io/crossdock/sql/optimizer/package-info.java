/** Rewrites a logical plan, orders its joins by cost and divides it into stages. */
package io.crossdock.sql.optimizer;
