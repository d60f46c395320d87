package io.crossdock.execution.state;

import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.pipeline.OperatorChain;
import io.crossdock.execution.stream.IsolatingPipeline;
import io.crossdock.execution.stream.Step;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.execution.stream.StreamOperators;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the plan of a recomputation on weighted rows, one execution at a time. Not thread-safe. */
final class RecomputedPlan implements AutoCloseable {
  /** The rows of a run. */
  interface Input {
    /** Adds the steps that pass batches whose last column is the weight to {@code consumer}. */
    void addReadSteps(Consumer<RowBatch> consumer);
  }

  private final PlanNode plan;
  private final OperatorContext context;
  private final StepQueue steps;
  private final WeightExpander expander;
  private @Nullable Operator operator;
  private @Nullable QueryException failure;

  RecomputedPlan(PlanNode plan, OperatorContext context, RowStore store) {
    this.plan = plan;
    this.context = context;
    steps = store.steps;
    expander = new WeightExpander(store.layout.getWeightedTypes(), store.layout.types().size());
  }

  /**
   * Adds the steps that add the result for those {@code rows} of {@code input} whose weight is
   * positive to {@code output}, with {@code weight}. If a row causes an error, they call {@code
   * failureListener} instead.
   */
  void addRunSteps(
      WeightedRows input,
      int[] rows,
      WeightedRows output,
      long weight,
      Consumer<QueryException> failureListener) {
    steps.addAction(() -> {
      int firstResultRow = output.getRowCount();
      addRunSteps(
          consumer -> steps.addStep(input.createReadStep(rows, consumer)),
          result -> output.addRows(result, weight),
          error -> {
            Arrays.fill(output.getWeights(), firstResultRow, output.getRowCount(), 0);
            failureListener.accept(error);
          });
    });
  }

  /**
   * Adds the steps of one run. {@code addResult} can have received rows before a call of {@code
   * failureListener}.
   */
  void addRunSteps(
      Input input, Consumer<RowBatch> addResult, Consumer<QueryException> failureListener) {
    steps.addAction(() -> {
      Operator chain = new OperatorChain(StreamOperators.createOperators(plan, context));
      operator = chain;
      failure = null;
      Consumer<RowBatch> addInput =
          batch -> {
            callOperator(chain, () -> chain.addInput(batch));
            addPollStep(chain, chain::needsInput, addResult);
          };
      input.addReadSteps(batch -> steps.addStep(expander.createStep(batch, addInput)));
      steps.addAction(() -> {
        callOperator(chain, chain::finishInput);
        addPollStep(chain, () -> false, addResult);
      });
      steps.addAction(() -> {
        close();
        if (failure != null) {
          failureListener.accept(failure);
        }
      });
    });
  }

  @Override
  public void close() {
    Resources.closeAll(operator);
    operator = null;
  }

  private void addPollStep(Operator chain, BooleanSupplier isIdle, Consumer<RowBatch> consumer) {
    steps.addStep(
        Step.ofLoop(
            () -> {
              if (hasEnded(chain) || isIdle.getAsBoolean()) {
                return true;
              }
              callOperator(
                  chain,
                  () -> {
                    RowBatch result = chain.pollOutput();
                    if (result != null) {
                      consumer.accept(result);
                    }
                  });
              return false;
            },
            () -> hasEnded(chain) ? null : chain.getBlockingFuture()));
  }

  private boolean hasEnded(Operator chain) {
    return failure != null || chain.isFinished();
  }

  private void callOperator(Operator chain, Runnable call) {
    try {
      if (!hasEnded(chain)) {
        call.run();
      }
    } catch (QueryException e) {
      IsolatingPipeline.checkCausedByRow(e);
      failure = e;
    }
  }
}
