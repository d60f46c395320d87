package io.crossdock.execution.state;

import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.stream.Step;
import io.crossdock.plan.Column;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.KeyedFunction;
import io.crossdock.plan.stream.KeyedInput;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Joins two streams. It matches the changes of one input with the stored rows of the other, and
 * then stores them. Both stores are read in parts, so the rows of a key need not fit in memory. Not
 * thread-safe.
 *
 * <p>A row of an outer, semi or anti join is also output <i>alone</i>, depending on whether it has
 * a match. Match counts are not stored: those of the rows that a change matches are counted again.
 */
final class KeyedJoin extends BufferedOperator {
  private final PlanNode.Join join;
  private final boolean emitsPairs;
  private final List<Side> sides;
  private final JoinMatcher matcher;
  private final PairColumns outputColumns;
  private final LongVector outputWeights = new LongVector(DataType.BIGINT);

  private final class Side {
    final boolean isLeft;
    final boolean isAppendOnly;
    final boolean emitsMatched;
    final boolean emitsUnmatched;
    final RowStore store;

    /** The keys whose NULL matches nothing. */
    final int[] strictKeyIndexes;

    WeightedRows loadedRows;

    Side(boolean isLeft, List<StateFileManifest> manifests) {
      this.isLeft = isLeft;
      List<Column> columns = (isLeft ? join.left() : join.right()).getOutputColumns();
      KeyedInput input = context.stage().getInputs().get(isLeft ? 0 : 1);
      isAppendOnly = context.spec().plan().getColumns(input).size() == columns.size();
      emitsMatched = join.type() == (isLeft ? JoinType.SEMI : JoinType.RIGHT_SEMI);
      emitsUnmatched =
          (isLeft
                  ? Set.of(JoinType.LEFT, JoinType.FULL, JoinType.ANTI)
                  : Set.of(JoinType.RIGHT, JoinType.FULL, JoinType.RIGHT_ANTI))
              .contains(join.type());
      store = addStore(new RowStore(shared, createLayout(columns, -1), manifests));
      strictKeyIndexes =
          IntStream.range(0, join.keys().size())
              .filter(i -> !join.keys().get(i).matchesNull())
              .map(input.keyIndexes()::get)
              .toArray();
      loadedRows = new WeightedRows(store.layout);
    }

    Side getOther() {
      return sides.get(isLeft ? 1 : 0);
    }

    boolean emitsAlone() {
      return emitsMatched || emitsUnmatched;
    }

    /** Returns how often a row with {@code matchCount} matches is output alone. */
    int countAlone(long matchCount) {
      return (matchCount > 0 ? emitsMatched : emitsUnmatched) ? 1 : 0;
    }

    boolean canMatch(WeightedRows rows, int row) {
      for (int index : strictKeyIndexes) {
        if (rows.getColumn(index).isNull(row)) {
          return false;
        }
      }
      return true;
    }
  }

  KeyedJoin(
      StateContext context,
      KeyedFunction.Join function,
      OperatorContext operatorContext,
      List<StateFileManifest> manifests,
      long checkpointId,
      long nowMicros) {
    super(context, checkpointId, nowMicros);
    join = function.node();
    emitsPairs = join.type().outputsLeftColumns() && join.type().outputsRightColumns();
    matcher = new JoinMatcher(join, operatorContext);
    outputColumns = new PairColumns(join, join.outputs());
    sides = List.of(new Side(true, manifests), new Side(false, manifests));
  }

  @Override
  int getFirstInputIndex() {
    // A row that arrives with its match is then never output as unmatched.
    boolean emitsLeft = sides.getFirst().emitsAlone();
    return emitsLeft == sides.getLast().emitsAlone()
        ? super.getFirstInputIndex()
        : emitsLeft ? 1 : 0;
  }

  @Override
  void addApplySteps(int inputIndex, WeightedRows changes, boolean endsStep) {
    Side side = sides.get(inputIndex);
    int[] rows = changes.selectSortedRows(row -> side.canMatch(changes, row));
    Probe probe = new Probe(side, changes, true);
    probe.addSteps(rows);
    side.store.addAppendStep(changes, rows);
    side.store.addFinishRunStep();
    if (side.emitsAlone()) {
      addAloneSteps(side, changes, row -> side.countAlone(probe.matchCounts[row]));
    }
    steps.addAction(() -> {
      changes.clear();
      sides.forEach(each -> each.loadedRows = new WeightedRows(each.store.layout));
    });
  }

  @Override
  long getWorkingBytes() {
    return sides.getFirst().loadedRows.getRetainedBytes()
        + sides.getLast().loadedRows.getRetainedBytes();
  }

  @Override
  public void close() {
    Resources.closeAll(matcher, super::close);
  }

  /** Outputs each of {@code source}'s rows alone, with its weight times its factor. */
  private void addAloneSteps(Side side, WeightedRows source, IntUnaryOperator factorByRow) {
    steps.addAction(() -> {
      int[] rows = source.selectSortedRows(row -> factorByRow.applyAsInt(row) != 0);
      long[] weights = source.getWeights();
      steps.addStep(
          Step.ofChunks(
              rows.length,
              (offset, count) -> {
                int[] batchRows = Arrays.copyOfRange(rows, offset, offset + count);
                outputWeights.reset(count);
                for (int i = 0; i < count; i++) {
                  outputWeights.getValues()[i] =
                      weights[batchRows[i]] * factorByRow.applyAsInt(batchRows[i]);
                }
                addOutput(
                    outputColumns.selectColumns(
                        side.isLeft, source, batchRows, null, batchRows, count));
              }));
    });
  }

  private void addOutput(List<ColumnVector> columns) {
    columns.add(outputWeights);
    addOutputStep(new RowBatch(columns, outputWeights.getSize()));
  }

  /** Counts the matches of rows of one side in the store of the other. */
  private final class Probe implements JoinMatcher.Listener {
    private final Side side;
    private final Side other;
    private final WeightedRows source;

    /** Whether the rows are changes, whose effects are output. */
    private final boolean isChange;

    private final boolean changesOtherCounts;
    private final boolean needsAllMatches;
    private final long[] matchCounts;

    /** By loaded row of the other side, what the changes add to its match count. */
    private long[] addedCounts = new long[0];

    Probe(Side side, WeightedRows source, boolean isChange) {
      this.side = side;
      this.source = source;
      this.isChange = isChange;
      other = side.getOther();
      changesOtherCounts = isChange && other.emitsAlone();
      needsAllMatches = !other.isAppendOnly || changesOtherCounts || (isChange && emitsPairs);
      matchCounts = new long[side.emitsAlone() ? source.getRowCount() : 0];
    }

    void addSteps(int[] rows) {
      other.store.addLoadSteps(
          source.listKeyHashes(rows),
          false,
          other.loadedRows,
          _ -> {
            steps.addStep(matcher.createStep(side.isLeft, source, rows, other.loadedRows, this));
            if (changesOtherCounts) {
              addedCounts = new long[other.loadedRows.getRowCount()];
              steps.addAction(this::addTransitionSteps);
            }
          });
    }

    @Override
    public boolean needsMatches(int probeRow) {
      return needsAllMatches || matchCounts[probeRow] == 0;
    }

    @Override
    public void onPairs(int[] probeRows, int[] otherRows, int count) {
      long[] weights = source.getWeights();
      long[] otherWeights = other.loadedRows.getWeights();
      for (int i = 0; side.emitsAlone() && i < count; i++) {
        matchCounts[probeRows[i]] =
            Weights.addWeights(matchCounts[probeRows[i]], otherWeights[otherRows[i]]);
      }
      for (int i = 0; changesOtherCounts && i < count; i++) {
        addedCounts[otherRows[i]] =
            Weights.addWeights(addedCounts[otherRows[i]], weights[probeRows[i]]);
      }
      if (isChange && emitsPairs) {
        outputWeights.reset(count);
        long[] products = outputWeights.getValues();
        for (int i = 0; i < count; i++) {
          products[i] = Weights.multiplyWeights(weights[probeRows[i]], otherWeights[otherRows[i]]);
        }
        addOutput(
            outputColumns.selectColumns(
                side.isLeft, source, probeRows, other.loadedRows, otherRows, count));
      }
    }

    @Override
    public void onError(int probeRow, int otherRow, String values, String reason) {
      if (isChange) {
        long weight =
            Weights.multiplyWeights(
                source.getWeights()[probeRow], other.loadedRows.getWeights()[otherRow]);
        context.sink().addRowError(values, reason, weight);
      }
    }

    /** Outputs the loaded rows that gain their first match or lose their last. */
    private void addTransitionSteps() {
      Probe previous = new Probe(other, other.loadedRows, false);
      previous.addSteps(other.loadedRows.selectSortedRows(row -> addedCounts[row] != 0));
      long[] counts = previous.matchCounts;
      addAloneSteps(
          other,
          other.loadedRows,
          row ->
              other.countAlone(Weights.addWeights(counts[row], addedCounts[row]))
                  - other.countAlone(counts[row]));
    }
  }
}
