package io.crossdock.protocol.stream;

/**
 * A worker's request to its coordinator, with a {@link io.crossdock.storage.FileBatch} as payload.
 * The reply means that a majority of masters has the files, and that the job's next commit logs
 * them.
 */
public record StageFiles(JobEpoch job) {
  /** The reply. */
  public record Staged() {}
}
