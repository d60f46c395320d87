package io.crossdock.metadata;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The only kind of log entry: writes that apply atomically if every condition holds. The state
 * machine interprets no value, so a new feature needs a keyspace and no new command.
 *
 * @param formatVersion the {@link ClusterVersion} that the transaction read
 * @param commandId identifies the command across retransmissions
 * @param baseIndex log index of the snapshot that the transaction read
 * @param partCount if positive, the conditions and writes are those of the command that this many
 *     {@link CommandParts} contain
 */
public record MetadataCommand(
    int formatVersion,
    String commandId,
    long baseIndex,
    List<Condition> conditions,
    List<Write> writes,
    int partCount) {

  /**
   * Holds if the last write to {@code key} has log index {@code version}; 0 means absent. A null
   * key refers to the last write to any key of the keyspace.
   */
  public record Condition(String keyspace, @Nullable String key, long version) {}

  /** Sets {@code key} to {@code value}, or removes it if the value is null. */
  public record Write(String keyspace, String key, byte @Nullable [] value) {}

  /** The result of applying a command. */
  public enum Outcome {
    COMMITTED,
    /** A condition did not hold, and nothing was written. */
    CONFLICT,
    /** The command is too old for deduplication. An earlier copy of it may have committed. */
    EXPIRED
  }
}
