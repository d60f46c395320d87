package io.crossdock.metastore.history;

import com.google.common.base.Splitter;
import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.ReplacedTables;
import io.crossdock.plan.DistributedPlan;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.Stage;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says that the statements that used a table before {@code time} can quote erased rows in their
 * texts and errors.
 *
 * <p>A statement's <i>table keys</i> are one text with the qualified names of its tables and with
 * locations in their directories. They are null if the tables are unknown, and then match every
 * erasure.
 */
public record ValueErasure(Instant time) {
  /** By qualified name, by directory, and as {@link #ANY_TABLE}. */
  public static final Keyspace<ValueErasure> KEYSPACE =
      new Keyspace<>("value_erasures", ValueErasure.class);

  /** The table keys that match no erasure. */
  public static final String NO_TABLES = "";

  private static final String ANY_TABLE = "*";
  private static final String SEPARATOR = "\0";
  private static final int MAX_TABLE_KEYS_LENGTH = 4000;

  public static void stageErasure(MetadataTransaction transaction, Relation table, Instant time) {

    Stream.concat(
            Stream.of(ANY_TABLE),
            Stream.concat(
                    Stream.of(table),
                    ReplacedTables.listEntries(transaction, table).stream()
                        .map(ReplacedTables.Entry::table))
                .flatMap(ValueErasure::streamKeys))
        .filter(key -> !isErasedKey(transaction, key, time))
        .forEach(key -> transaction.put(KEYSPACE, key, new ValueErasure(time)));
  }

  /** Returns the table keys of {@code table}. */
  public static Stream<String> streamKeys(Relation table) {
    return Stream.concat(Stream.of(table.getQualifiedName()), Stream.ofNullable(table.directory()));
  }

  /** Returns the table keys of what {@code plan} reads and writes. */
  public static @Nullable String buildTableKeys(DistributedPlan plan) {
    List<String> keys = new ArrayList<>();
    for (Stage stage : plan.stages()) {
      for (PlanNode.TableScan scan : stage.getScans()) {
        if (scan.source() instanceof ScanSource.IcebergTable table) {
          keys.add(table.name());
          keys.add(getParent(table.metadataLocation()));
        }
      }
      stage
          .root()
          .findNodes(PlanNode.TableWrite.class)
          .forEach(write -> keys.add(getParent(write.target().directory())));
    }
    return joinTableKeys(keys.stream());
  }

  /** Returns the union of the table keys {@code parts}; null if it is empty or very long. */
  public static @Nullable String joinTableKeys(Stream<String> parts) {
    String keys =
        parts.flatMap(ValueErasure::splitKeys).distinct().collect(Collectors.joining(SEPARATOR));
    return keys.isEmpty() || keys.length() > MAX_TABLE_KEYS_LENGTH ? null : keys;
  }

  /** Returns whether an erasure covers a statement that started at {@code startTime}. */
  public static boolean isErased(MetadataView view, @Nullable String tableKeys, Instant startTime) {
    return isErasedKey(view, ANY_TABLE, startTime)
        && (tableKeys == null
            || splitKeys(tableKeys)
                .flatMap(
                    key -> Stream.iterate(key, path -> !path.isEmpty(), ValueErasure::getParent))
                .anyMatch(key -> isErasedKey(view, key, startTime)));
  }

  private static boolean isErasedKey(MetadataView view, String key, Instant startTime) {
    return view.get(KEYSPACE, key).filter(erasure -> !startTime.isAfter(erasure.time)).isPresent();
  }

  private static Stream<String> splitKeys(String tableKeys) {
    return Splitter.on(SEPARATOR).omitEmptyStrings().splitToStream(tableKeys);
  }

  private static String getParent(String path) {
    return path.substring(0, Math.max(0, path.lastIndexOf('/')));
  }
}
