/** Footers, schemas, codecs and Bloom filters: the parts that readers and writers share. */
package io.crossdock.parquet.format;
