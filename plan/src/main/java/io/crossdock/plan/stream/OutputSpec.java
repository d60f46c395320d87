package io.crossdock.plan.stream;

import io.crossdock.plan.table.WriteTarget;
import io.crossdock.vector.DataType;
import java.util.List;

/**
 * What workers need to maintain one output of a stream job: a materialized view or a sink.
 *
 * @param table its directory is the parent of the directories of the checkpoints, as is that of
 *     {@code errorTable}
 * @param keyGroupCount the number of keyed tasks; 0 without an aggregation
 * @param retentionMicros 0 if windows never expire
 * @param isCopyOnWrite true if a changed range replaces its file, instead of writing deletion
 *     vectors
 */
public record OutputSpec(
    String outputId,
    String jobId,
    StreamPlan plan,
    WriteTarget table,
    WriteTarget errorTable,
    String stateDirectory,
    int keyGroupCount,
    long retentionMicros,
    boolean isCopyOnWrite) {
  public OutputSpec {
    // The first release assigned json keys to key groups by their text. With one key group, a
    // restore merges all of its ranges.
    AggregationPlan aggregation = plan.aggregation();
    if (aggregation != null
        && aggregation.groupKeys().stream()
            .anyMatch(key -> key.type().containsType(DataType.JSON::equals))) {
      keyGroupCount = 1;
    }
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

  /** Returns true if a source task or a compaction of the output wrote the file {@code path}. */
  public static boolean isAppendedFile(String outputId, String path) {
    return path.contains("/" + outputId + "-") && !path.contains(KEYED_DIRECTORY_SUFFIX + "/");
  }

  public OutputSpec withPlan(StreamPlan newPlan) {
    return new OutputSpec(
        outputId,
        jobId,
        newPlan,
        table,
        errorTable,
        stateDirectory,
        keyGroupCount,
        retentionMicros,
        isCopyOnWrite);
  }

  public OutputSpec withKeyGroupCount(int count) {
    return new OutputSpec(
        outputId,
        jobId,
        plan,
        table,
        errorTable,
        stateDirectory,
        count,
        retentionMicros,
        isCopyOnWrite);
  }

  /**
   * Returns the directory below {@code parent} for the files that source tasks write for one
   * checkpoint.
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

  /** Returns the directory below {@code parent} for the files of one compaction. */
  public String getCompactionDirectory(String parent, long compactionId) {
    return "%s/%s-compaction-%d".formatted(parent, outputId, compactionId);
  }

  /** Returns the number of the earliest window that has not expired at {@code nowMicros}. */
  public long getFirstRetainedWindow(long nowMicros) {
    AggregationPlan aggregation = plan.aggregation();
    return retentionMicros == 0 || aggregation == null
        ? Long.MIN_VALUE
        : aggregation.getLayout().getFirstWindowEndingAfter(nowMicros - retentionMicros);
  }
}
