package io.crossdock.metastore.stream;

/**
 * The log's record that a view can have uncommitted files in the directories of a completed
 * checkpoint.
 *
 * @param abortCount the number of earlier epochs that began the rewrite
 */
public record UncommittedRewrite(long checkpointId, int abortCount) {}
