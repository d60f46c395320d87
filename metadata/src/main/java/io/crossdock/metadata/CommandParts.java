package io.crossdock.metadata;

import com.google.common.primitives.Bytes;
import io.crossdock.rpc.RecordCodec;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Carries a command that exceeds a log entry. Ordinary entries store the parts of its encoding, and
 * a last one applies the command and removes them.
 */
public final class CommandParts {
  /** {@code baseIndex} is that of the whole command. */
  public record Part(long baseIndex, byte[] bytes) {}

  public static final Keyspace<Part> KEYSPACE = new Keyspace<>("command_parts", Part.class);

  private static final int PART_BYTES = 1 << 20;

  private CommandParts() {}

  /** Commits the parts of {@code encoded}, and returns the command that applies them. Blocks. */
  public static MetadataCommand storeParts(
      MetadataLog log, MetadataCommand command, byte[] encoded) {
    int partCount = Math.ceilDiv(encoded.length, PART_BYTES);
    for (int index = 0; index < partCount; index++) {
      String key = buildKey(command, index);
      byte[] bytes =
          Arrays.copyOfRange(
              encoded, index * PART_BYTES, Math.min(encoded.length, (index + 1) * PART_BYTES));
      log.update(transaction -> {
        removeExpiredParts(transaction);
        transaction.put(KEYSPACE, key, new Part(command.baseIndex(), bytes));
      });
    }
    return new MetadataCommand(
        command.formatVersion(),
        command.commandId(),
        command.baseIndex(),
        List.of(),
        List.of(),
        partCount);
  }

  /** Returns the command for which {@code header} stands; empty if its parts were removed. */
  static Optional<MetadataCommand> assembleCommand(
      MetadataSnapshot snapshot, MetadataCommand header) {
    if (header.partCount() == 0) {
      return Optional.of(header);
    }
    byte[][] parts =
        IntStream.range(0, header.partCount())
            .mapToObj(index -> snapshot.get(KEYSPACE, buildKey(header, index)))
            .flatMap(Optional::stream)
            .map(Part::bytes)
            .toArray(byte[][]::new);
    return parts.length < header.partCount()
        ? Optional.empty()
        : Optional.of(RecordCodec.decode(Bytes.concat(parts), MetadataCommand.class));
  }

  static List<MetadataCommand.Write> listRemovals(MetadataCommand header) {
    return IntStream.range(0, header.partCount())
        .mapToObj(
            index -> new MetadataCommand.Write(KEYSPACE.name(), buildKey(header, index), null))
        .toList();
  }

  /** Removes what a failed master has left, once its command can no longer commit. */
  private static void removeExpiredParts(MetadataTransaction transaction) {
    MetadataSnapshot snapshot = transaction.getSnapshot();
    snapshot
        .list(KEYSPACE)
        .forEach((key, part) -> {
          if (part.baseIndex() < snapshot.getIndex() - MetadataStore.DEDUPLICATION_WINDOW) {
            transaction.remove(KEYSPACE, key);
          }
        });
  }

  private static String buildKey(MetadataCommand command, int index) {
    return command.commandId() + "/" + index;
  }
}
