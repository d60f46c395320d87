/** Decoders from column chunk bytes to vectors. They perform no I/O. */
package io.crossdock.parquet.read;
