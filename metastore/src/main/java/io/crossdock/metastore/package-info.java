/** Stored records and their keyspaces, transactions, garbage collection. */
package io.crossdock.metastore;
