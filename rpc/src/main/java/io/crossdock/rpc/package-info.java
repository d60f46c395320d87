/** Authenticated, multiplexed transport. */
package io.crossdock.rpc;
