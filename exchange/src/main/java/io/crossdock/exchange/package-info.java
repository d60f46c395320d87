/** Segments, replication and channels. */
package io.crossdock.exchange;
