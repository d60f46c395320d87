/** Rules that rewrite a logical plan or an expression into an equivalent one. */
package io.crossdock.sql.optimizer.rule;
