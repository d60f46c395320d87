package io.crossdock.worker.stream;

import io.crossdock.connectors.kafka.RecordChunk;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.stream.KafkaSettings;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.text.Utf8;
import io.crossdock.worker.context.WorkerContext;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Appends rows to new files of an error table, and its retracted rows to other files. Not
 * thread-safe.
 */
final class ErrorAppender implements AutoCloseable {
  private static final int MAX_BUFFERED_BYTES = 1 << 20;
  private static final String HEX_PREFIX = "\\x";

  /** The durable files of one interval. */
  record Files(List<WrittenFile> added, List<WrittenFile> retracted) {}

  private final RowFiles addedRows;
  private final RowFiles retractedRows;
  private final PendingRowErrors rowErrors;

  ErrorAppender(
      WorkerContext worker, OutputSpec spec, WriteTarget target, OperatorContext context) {
    addedRows = new RowFiles(new FileAppender(worker, target));
    retractedRows = new RowFiles(new FileAppender(worker, target));
    rowErrors =
        new PendingRowErrors(
            context,
            (values, reason) ->
                addedRows.addRow(
                    buildGroupRow(spec, values, reason), values.length() + reason.length()),
            (values, reason) ->
                retractedRows.addRow(
                    buildGroupRow(spec, values, reason), values.length() + reason.length()));
  }

  void addEventError(SourceDefinition source, RecordChunk chunk, int recordIndex, String reason) {
    BytesVector payloads = chunk.getPayloads();
    String payload = payloads.isNull(recordIndex) ? null : formatPayload(payloads, recordIndex);
    addedRows.addRow(
        List.of(
            getTopic(source),
            new ScalarValue.LongValue(chunk.getPartitionId()),
            new ScalarValue.LongValue(chunk.getOffset(recordIndex)),
            payload == null ? ScalarValue.ofNull() : toText(payload),
            toText(reason)),
        (payload == null ? 0 : payload.length()) + reason.length());
  }

  /** See {@link PendingRowErrors#addError}. */
  void addRowError(String values, String reason, long weight) {
    rowErrors.addError(values, reason, weight);
  }

  /** Returns the error of a group or a derived row. It has a topic if the output has one source. */
  static List<ScalarValue> buildGroupRow(OutputSpec spec, String keys, String reason) {
    List<SourceDefinition> sources = spec.plan().listSources();
    return List.of(
        sources.size() == 1 ? getTopic(sources.getFirst()) : ScalarValue.ofNull(),
        ScalarValue.ofNull(),
        ScalarValue.ofNull(),
        toText(keys),
        toText(reason));
  }

  void addWaitStep(StepQueue steps) {
    rowErrors.addInputStep(steps);
    addedRows.files.addWaitStep(steps);
  }

  /** See {@link SinkAppender#addFinishSteps}. */
  CompletableFuture<Files> addFinishSteps(StepQueue steps) {
    rowErrors.addWriteSteps(
        steps,
        () -> {
          addedRows.files.addWaitStep(steps);
          retractedRows.files.addWaitStep(steps);
        });
    return addedRows
        .addFinishSteps(steps)
        .thenCombine(retractedRows.addFinishSteps(steps), Files::new);
  }

  @Override
  public void close() {
    Resources.closeAll(addedRows.files, retractedRows.files, rowErrors);
  }

  /**
   * Returns the record as text or, if that would be lossy or ambiguous, in the hex format of BYTEA.
   */
  private static String formatPayload(BytesVector payloads, int recordIndex) {
    int start = payloads.getStarts()[recordIndex];
    byte[] bytes =
        Arrays.copyOfRange(payloads.getData(), start, start + payloads.getLengths()[recordIndex]);
    String text = new String(bytes, StandardCharsets.UTF_8);
    boolean isPlainText =
        text.indexOf(0) < 0
            && !text.startsWith(HEX_PREFIX)
            && Arrays.equals(bytes, text.getBytes(StandardCharsets.UTF_8));
    return isPlainText ? text : HEX_PREFIX + HexFormat.of().formatHex(bytes);
  }

  private static ScalarValue getTopic(SourceDefinition source) {
    return ScalarValue.ofText(KafkaSettings.getTopic(source));
  }

  /** PostgreSQL clients accept no NUL in text, which a reason can quote. */
  private static ScalarValue toText(String text) {
    return ScalarValue.ofText(Utf8.replaceNul(text));
  }

  /** Collects single rows into the batches of one appender. */
  private static final class RowFiles {
    private final FileAppender files;
    private final RowBuffer rows =
        new RowBuffer(OutputSpec.ERROR_FIELDS.stream().map(DataType.Field::type).toList());
    private long bufferedBytes;

    RowFiles(FileAppender files) {
      this.files = files;
    }

    void addRow(List<ScalarValue> values, int byteCount) {
      rows.appendValues(values);
      bufferedBytes += byteCount;
      if (rows.getRowCount() == RowBatch.MAX_ROW_COUNT || bufferedBytes > MAX_BUFFERED_BYTES) {
        flushRows();
      }
    }

    CompletableFuture<List<WrittenFile>> addFinishSteps(StepQueue steps) {
      steps.addAction(this::flushRows);
      return files.addFinishStep(steps);
    }

    private void flushRows() {
      if (rows.getRowCount() > 0) {
        files.appendBatch(rows.getBatch());
        rows.clear();
        bufferedBytes = 0;
      }
    }
  }
}
