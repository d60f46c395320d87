package io.crossdock.scheduler.admission;

/**
 * What a query is estimated to need of the whole cluster, or a budget for that.
 *
 * @param uncachedBytes the bytes to read from the blob store
 */
public record QueryDemand(long memoryBytes, long uncachedBytes) {}
