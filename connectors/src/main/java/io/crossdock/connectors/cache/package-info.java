/** The operators that scan and write Parquet files, and the worker's cache of their contents. */
package io.crossdock.connectors.cache;
