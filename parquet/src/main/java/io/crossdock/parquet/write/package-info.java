/** Encoders from vectors to file bytes. They perform no I/O. */
package io.crossdock.parquet.write;
