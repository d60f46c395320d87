package io.crossdock.exchange.channel;

/**
 * Names the input of one receiving task. The epoch fences the data of an earlier deployment, which
 * has different gates.
 */
public record GateId(String jobId, long epoch, int receiverIndex) {}
