/** Schemas, Iceberg metadata, statistics and splits. */
package io.crossdock.catalog;
