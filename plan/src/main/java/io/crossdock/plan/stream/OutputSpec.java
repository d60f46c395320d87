package io.crossdock.plan.stream;

import io.crossdock.plan.table.WriteTarget;
import io.crossdock.vector.DataType;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What workers need to maintain one output of a stream job: a materialized view or a sink.
 *
 * @param sourceIds the relation id of each of {@link StreamPlan#listSources}
 * @param table its directory is the parent of the directories of the checkpoints, as is that of
 *     {@code errorTable}
 * @param keyGroupCount the number of tasks of each keyed stage that has keys; 0 without a keyed
 *     stage
 * @param retentionMicros 0 if windows never expire
 * @param isCopyOnWrite true if a changed range replaces its file, instead of writing deletion
 *     vectors
 * @param topic null unless the output is a Kafka sink. Its {@code table} then describes files that
 *     no table has
 */
public record OutputSpec(
    String outputId,
    String jobId,
    List<String> sourceIds,
    StreamPlan plan,
    WriteTarget table,
    WriteTarget errorTable,
    String stateDirectory,
    int keyGroupCount,
    long retentionMicros,
    boolean isCopyOnWrite,
    @Nullable TopicTarget topic) {

  /** Creates an output that writes to a table. */
  public OutputSpec(
      String outputId,
      String jobId,
      List<String> sourceIds,
      StreamPlan plan,
      WriteTarget table,
      WriteTarget errorTable,
      String stateDirectory,
      int keyGroupCount,
      long retentionMicros,
      boolean isCopyOnWrite) {
    this(
        outputId,
        jobId,
        sourceIds,
        plan,
        table,
        errorTable,
        stateDirectory,
        keyGroupCount,
        retentionMicros,
        isCopyOnWrite,
        null);
  }

  /** The columns of every error table. */
  public static final List<DataType.Field> ERROR_FIELDS =
      List.of(
          new DataType.Field("topic", DataType.TEXT),
          new DataType.Field("partition", DataType.INTEGER),
          new DataType.Field("offset", DataType.BIGINT),
          new DataType.Field("payload", DataType.TEXT),
          new DataType.Field("reason", DataType.TEXT));

  /**
   * Ends the name of the directories whose files belong to keyed tasks, which alone may replace
   * them.
   */
  private static final String KEYED_DIRECTORY_SUFFIX = "-keyed";

  /** Returns true if an appender or a compaction of the output wrote the file {@code path}. */
  public static boolean isAppendedFile(String outputId, String path) {
    return path.contains("/" + outputId + "-")
        && path.matches("(?s).*/%s-(compaction-)?\\d+/.*".formatted(Pattern.quote(outputId)));
  }

  /** Returns true if {@code path}, which can be in a pack, is a file of a keyed task. */
  public static boolean isKeyedFile(String path) {
    return path.contains(KEYED_DIRECTORY_SUFFIX)
        && path.matches("(?s).*-\\d+%s/(pack-[^/]*/)?[^/]*".formatted(KEYED_DIRECTORY_SUFFIX));
  }

  public OutputSpec withPlan(StreamPlan newPlan) {
    return new OutputSpec(
        outputId,
        jobId,
        sourceIds,
        newPlan,
        table,
        errorTable,
        stateDirectory,
        keyGroupCount,
        retentionMicros,
        isCopyOnWrite,
        topic);
  }

  public OutputSpec withTopic(TopicTarget newTopic) {
    return new OutputSpec(
        outputId,
        jobId,
        sourceIds,
        plan,
        WriteTarget.of(stateDirectory + "/messages", newTopic.listColumns()),
        errorTable,
        stateDirectory,
        keyGroupCount,
        retentionMicros,
        isCopyOnWrite,
        newTopic);
  }

  public OutputSpec withTable(WriteTarget newTable) {
    return new OutputSpec(
        outputId,
        jobId,
        sourceIds,
        plan,
        newTable,
        errorTable,
        stateDirectory,
        keyGroupCount,
        retentionMicros,
        isCopyOnWrite,
        topic);
  }

  public OutputSpec withJobId(String newJobId) {
    return new OutputSpec(
        outputId,
        newJobId,
        sourceIds,
        plan,
        table,
        errorTable,
        stateDirectory,
        keyGroupCount,
        retentionMicros,
        isCopyOnWrite,
        topic);
  }

  public OutputSpec withKeyGroupCount(int count) {
    return new OutputSpec(
        outputId,
        jobId,
        sourceIds,
        plan,
        table,
        errorTable,
        stateDirectory,
        count,
        retentionMicros,
        isCopyOnWrite,
        topic);
  }

  /**
   * Returns the directory below {@code parent} for the files that tasks append for one checkpoint.
   */
  public String getSourceDirectory(String parent, long checkpointId) {
    return "%s/%s-%d".formatted(parent, outputId, checkpointId);
  }

  /**
   * Returns the directory below {@code parent} for the files that keyed tasks write for one
   * checkpoint.
   */
  public String getKeyedDirectory(String parent, long checkpointId) {
    return getSourceDirectory(parent, checkpointId) + KEYED_DIRECTORY_SUFFIX;
  }

  /** Returns all directories that can have files of one checkpoint. */
  public List<String> listCheckpointDirectories(long checkpointId) {
    return listParentDirectories().stream()
        .flatMap(parent ->
            Stream.of(
                getSourceDirectory(parent, checkpointId), getKeyedDirectory(parent, checkpointId)))
        .toList();
  }

  public List<String> listParentDirectories() {
    return List.of(table.directory(), errorTable.directory(), stateDirectory);
  }

  /** Returns the directory below {@code parent} for the files of one compaction. */
  public String getCompactionDirectory(String parent, long compactionId) {
    return "%s/%s-compaction-%d".formatted(parent, outputId, compactionId);
  }

  /** Returns the number of tasks of a keyed stage. */
  public int getKeyGroupCount(StreamStage stage) {
    // The first release assigned json keys to key groups by their text. With one key group, a
    // restore merges all of its ranges.
    AggregationPlan aggregation = stage.findAggregation();
    boolean hasJsonKeys =
        aggregation != null
            && aggregation.groupKeys().stream()
                .anyMatch(key -> key.type().containsType(DataType.JSON::equals));
    return hasJsonKeys || stage.getInputs().stream().allMatch(input -> input.keyIndexes().isEmpty())
        ? 1
        : keyGroupCount;
  }

  /**
   * Returns true if the keyed function of {@code stage} writes the table's rows and deletion
   * vectors.
   */
  public boolean maintainsTable(StreamStage stage) {
    return stage.weight() != null && topic == null && plan.isFinal(stage);
  }

  /** Returns the number of the earliest window that has not expired at {@code nowMicros}. */
  public long getFirstRetainedWindow(AggregationPlan aggregation, long nowMicros) {
    return retentionMicros == 0 || aggregation.window() == null
        ? Long.MIN_VALUE
        : aggregation.getLayout().getFirstWindowEndingAfter(nowMicros - retentionMicros);
  }
}
