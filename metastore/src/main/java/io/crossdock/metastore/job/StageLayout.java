package io.crossdock.metastore.job;

import io.crossdock.rpc.RecordCodec;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The division of a stage's input into tasks. It is fixed before the first task starts.
 *
 * @param compressedTasks replaces {@code tasks} in the log, whose values have at most 8 MB
 */
public record StageLayout(List<TaskInput> tasks, byte @Nullable [] compressedTasks) {
  public StageLayout(List<TaskInput> tasks) {
    this(tasks, null);
  }

  /** Returns the stored form, which takes under 4 bytes per split instead of 25. */
  public StageLayout compressTasks() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try {
      RecordCodec.encodeTo(this, new DeflaterOutputStream(bytes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new StageLayout(List.of(), bytes.toByteArray());
  }

  /** Reverses {@link #compressTasks}. Earlier releases stored the tasks themselves. */
  public StageLayout expandTasks() {
    if (compressedTasks == null) {
      return this;
    }
    try (InputStream bytes = new InflaterInputStream(new ByteArrayInputStream(compressedTasks))) {
      return RecordCodec.decode(bytes.readAllBytes(), StageLayout.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The split at {@code splitIndex} in the job plan's list for {@code scanId}. */
  public record SplitReference(int scanId, int splitIndex) {}

  /** The tasks of an input stage, from {@code firstTask} to before {@code endTask}. */
  public record ProducerSlice(int stageId, int firstTask, int endTask) {}

  /**
   * The splits of one task, or its partitions from {@code startPartition} to before {@code
   * endPartition}.
   *
   * @param preferredWorker the worker that probably has the input cached or on its disk
   * @param producerSlice for a piece of a hot partition, the only outputs of that input stage that
   *     the task reads
   * @param driverCount the most threads that run the task; absent from the layouts of earlier
   *     releases
   * @param inputBytes an estimate of the size of the partitions
   * @param partitions if not null, the task reads only these of its partitions, which start at 0
   */
  public record TaskInput(
      List<SplitReference> splits,
      int startPartition,
      int endPartition,
      @Nullable String preferredWorker,
      @Nullable ProducerSlice producerSlice,
      int driverCount,
      long inputBytes,
      int @Nullable [] partitions) {
    public TaskInput {
      driverCount = Math.max(1, driverCount);
    }

    /** Creates the input of a task that reads all of its partitions. */
    public TaskInput(
        List<SplitReference> splits,
        int startPartition,
        int endPartition,
        @Nullable String preferredWorker,
        @Nullable ProducerSlice producerSlice,
        int driverCount,
        long inputBytes) {
      this(
          splits,
          startPartition,
          endPartition,
          preferredWorker,
          producerSlice,
          driverCount,
          inputBytes,
          null);
    }

    /** Creates the input of a task with one driver. */
    public TaskInput(
        List<SplitReference> splits,
        int startPartition,
        int endPartition,
        @Nullable String preferredWorker,
        @Nullable ProducerSlice producerSlice) {
      this(splits, startPartition, endPartition, preferredWorker, producerSlice, 1, 0);
    }
  }
}
