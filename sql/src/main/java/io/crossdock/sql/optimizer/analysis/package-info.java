/** Traversals, constructors and properties of plans that all optimizer phases use. */
package io.crossdock.sql.optimizer.analysis;
