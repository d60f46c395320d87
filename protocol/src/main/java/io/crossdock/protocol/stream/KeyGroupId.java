package io.crossdock.protocol.stream;

/**
 * Identifies a keyed task within its job. A task that scans a view counts as a key group of its
 * stage.
 */
public record KeyGroupId(String outputId, int stageId, int keyGroup) {}
