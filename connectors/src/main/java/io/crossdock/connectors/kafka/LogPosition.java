package io.crossdock.connectors.kafka;

/**
 * The next record to read from a partition.
 *
 * @param leaderEpoch that of the last consumed record, or -1; it reveals a truncated log
 */
public record LogPosition(long nextOffset, int leaderEpoch) {}
