/** A worker's shard store: its replicas of S3 files and derived objects, on its local disk. */
package io.crossdock.connectors.cache;
