/** The masters' replicated key-value log, on Raft. */
package io.crossdock.metadata;
