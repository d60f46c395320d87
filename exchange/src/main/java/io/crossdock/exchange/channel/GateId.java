package io.crossdock.exchange.channel;

/**
 * Names the input of one receiving task. The epoch and the number fence the data of an earlier
 * deployment, which has different gates.
 */
public record GateId(String jobId, long epoch, int deploymentNumber, int receiverIndex) {}
