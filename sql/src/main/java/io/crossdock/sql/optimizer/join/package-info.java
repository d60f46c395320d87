/** Extracts join keys and orders joins by cost. */
package io.crossdock.sql.optimizer.join;
