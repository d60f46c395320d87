package io.crossdock.master.job;

/**
 * What a query is estimated to need of the whole cluster, or a budget for that.
 *
 * @param uncachedBytes the bytes to read from the blob store
 */
record QueryDemand(long memoryBytes, long uncachedBytes) {}
