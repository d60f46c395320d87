/** Writes and scans the buckets of copies that a worker keeps on its disk. */
package io.crossdock.connectors.bucket;
