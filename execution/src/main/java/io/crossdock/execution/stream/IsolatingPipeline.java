package io.crossdock.execution.stream;

import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.pipeline.OperatorChain;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import io.crossdock.vector.RowSelector;
import io.crossdock.vector.SqlState;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs stateless operators so that an input row whose expression fails has no effect, and every
 * other row has its whole effect. A batch that fails is bisected, so a batch without errors costs
 * nothing extra. Not thread-safe.
 */
public final class IsolatingPipeline implements AutoCloseable {
  /**
   * An input of several rows whose output exceeds this is bisected too, which bounds the buffer.
   */
  private static final int MAX_BUFFERED_ROW_COUNT = 16 * RowBatch.MAX_ROW_COUNT;

  private static final int MAX_BUFFERED_BYTES = 4 * RowBatch.MAX_BYTES;

  /** The output of one row is buffered whole, and growing the buffer takes three times its size. */
  private static final long MAX_ROW_OUTPUT_BYTES = Runtime.getRuntime().maxMemory() / 8;

  /**
   * The SQLSTATE classes of failures that no row causes: connection, resources, intervention,
   * system and internal.
   */
  private static final Set<String> ENVIRONMENT_ERROR_CLASSES = Set.of("08", "53", "57", "58", "XX");

  /** Receives the outcome of the rows of a batch. */
  public interface Listener {
    /**
     * Receives all the output of some input rows, before {@link #onRows} receives it in parts.
     * {@code rows} can exceed the limits of a batch, and is valid only during the call.
     */
    default void onWholeOutput(RowBatch rows) {}

    /** {@code rows} is valid only during the call. */
    void onRows(RowBatch rows);

    void onError(int inputRow, String reason);
  }

  private final Supplier<List<Operator>> operatorFactory;
  private final boolean canMultiplyRows;
  private final @Nullable OriginSorter sorter;
  private final RowSelector inputSelector;
  private final RowSelector outputSelector;
  private final List<DataType> outputTypes;
  private RowBuffer buffer;
  private @Nullable Operator chain;

  /**
   * Creates a pipeline of at least one operator.
   *
   * @param operatorFactory called again after each failure, which leaves operators in an undefined
   *     state
   * @param canMultiplyRows false if the operators return at most one row per input row, so that an
   *     output of one batch needs no buffer
   */
  public IsolatingPipeline(
      Supplier<List<Operator>> operatorFactory,
      List<DataType> inputTypes,
      List<DataType> outputTypes,
      boolean canMultiplyRows) {
    this(operatorFactory, inputTypes, outputTypes, canMultiplyRows, false);
  }

  /**
   * With {@code restoresOrder}, the last output column is {@link StreamOperators#ORIGIN_COLUMN},
   * and the listener receives the rows in its order.
   */
  public IsolatingPipeline(
      Supplier<List<Operator>> operatorFactory,
      List<DataType> inputTypes,
      List<DataType> outputTypes,
      boolean canMultiplyRows,
      boolean restoresOrder) {
    sorter = restoresOrder ? new OriginSorter(outputTypes) : null;
    this.operatorFactory = operatorFactory;
    this.canMultiplyRows = canMultiplyRows;
    this.outputTypes = outputTypes;
    inputSelector = new RowSelector(inputTypes);
    outputSelector = new RowSelector(outputTypes);
    buffer = new RowBuffer(outputTypes);
  }

  /** Throws {@code failure} unless the values of a row can have caused it. */
  public static void checkCausedByRow(QueryException failure) {
    if (ENVIRONMENT_ERROR_CLASSES.contains(failure.getSqlState().getCode().substring(0, 2))) {
      throw failure;
    }
  }

  /** Processes the rows of {@code batch} from {@code startRow} on, in order. */
  public void processBatch(RowBatch batch, int startRow, Listener listener) {
    if (startRow < batch.rowCount()) {
      processRange(batch, startRow, batch.rowCount() - startRow, listener);
    }
  }

  /** Runs the operators on the only row of {@code batch}, and discards their output. */
  public boolean failsForRow(RowBatch batch) {
    chain = chain == null ? new OperatorChain(operatorFactory.get()) : chain;
    try {
      var _ = runChain(chain, batch);
      return false;
    } catch (QueryException e) {
      checkCausedByRow(e);
      close();
      return true;
    }
  }

  /** Discards the operators. The next batch creates new ones. */
  @Override
  public void close() {
    Resources.closeAll(chain);
    chain = null;
  }

  private void processRange(RowBatch batch, int offset, int count, Listener listener) {
    if (chain == null) {
      chain = new OperatorChain(operatorFactory.get());
    }
    RowBatch output;
    try {
      output = runChain(chain, inputSelector.selectRange(batch, offset, count));
    } catch (QueryException e) {
      checkCausedByRow(e);
      if (count == 1) {
        close();
        listener.onError(offset, e.getMessage());
        return;
      }
      output = null;
    }
    if (output == null) {
      close();
      processRange(batch, offset, count / 2, listener);
      processRange(batch, offset + count / 2, count - count / 2, listener);
      return;
    }
    if (sorter != null && count > 1) {
      output = sorter.sortRows(output);
    }
    listener.onWholeOutput(output);
    for (int start = 0; start < output.rowCount(); ) {
      int length = output.countRowsWithin(start, RowBatch.MAX_BYTES);
      listener.onRows(outputSelector.selectRange(output, start, length));
      start += length;
    }
  }

  /** Returns the whole output of {@code input}, or null if that is too large. */
  private @Nullable RowBatch runChain(Operator operators, RowBatch input) {
    buffer.clear();
    long bufferedBytes = 0;
    operators.addInput(input);
    while (!operators.needsInput() && !operators.isFinished()) {
      RowBatch output = operators.pollOutput();
      if (output != null) {
        if (!canMultiplyRows && buffer.getRowCount() == 0 && operators.needsInput()) {
          return output;
        }

        bufferedBytes += output.getMaxRowBytes() * output.rowCount();
        if ((buffer.getRowCount() > MAX_BUFFERED_ROW_COUNT || bufferedBytes > MAX_BUFFERED_BYTES)
            && input.rowCount() > 1) {
          return null;
        }
        buffer.appendBatch(output);
        if (buffer.getRetainedBytes() > MAX_ROW_OUTPUT_BYTES) {
          buffer = new RowBuffer(outputTypes);
          throw new QueryException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "the rows of the event exceed %d bytes, an eighth of the worker's heap"
                  .formatted(MAX_ROW_OUTPUT_BYTES));
        }
      }
    }
    if (operators.isFinished()) {
      // A join with an empty table finishes early, and accepts no more input.
      close();
    }
    return buffer.getBatch();
  }
}
