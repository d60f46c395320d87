package io.crossdock.worker.stream;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.protocol.stream.CheckpointInterval;
import io.crossdock.protocol.stream.StreamReport;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The pipelines that one input of a task feeds: those of its own stages and, at any depth, those of
 * the views that read their results. Not thread-safe.
 */
final class PipelineGroup implements AutoCloseable {
  private final LocalDeployment deployment;
  private final Consumer<List<String>> activeOutputListener;
  private final List<StagePipeline> pipelines = new ArrayList<>();

  /** {@code activeOutputListener} gets the outputs to which the next failure is attributed. */
  PipelineGroup(LocalDeployment deployment, Consumer<List<String>> activeOutputListener) {
    this.deployment = deployment;
    this.activeOutputListener = activeOutputListener;
  }

  /** Adds an instance of {@code node}, with the instances that read it. */
  StagePipeline addPipeline(JobGraph.Node node, int instanceIndex) {
    activeOutputListener.accept(List.of(node.getSpec().outputId()));
    StagePipeline pipeline = new StagePipeline(deployment, node, instanceIndex);
    pipelines.add(pipeline);
    for (JobGraph.Edge edge : deployment.getGraph().getEdges(node)) {
      if (edge.target().stage().head() instanceof StageHead.ViewChanges view) {
        StagePipeline reader = addPipeline(edge.target(), edge.firstIndex() + instanceIndex);
        List<Integer> columnIndexes = new ArrayList<>(view.columnIndexes());
        if (node.stage().weight() != null) {
          columnIndexes.add(node.stage().transform().getOutputColumns().size() - 1);
        }
        int[] selected = Ints.toArray(columnIndexes);
        pipeline.addViewReader(rows -> {
          activateOutput(reader).addChanges(rows.selectColumns(selected));
          activateOutput(pipeline);
        });
      }
    }
    return activateOutput(pipeline);
  }

  void startInterval(CheckpointInterval interval) {
    pipelines.forEach(pipeline -> activateOutput(pipeline).startInterval(interval));
  }

  /** Adds the steps that must precede the next input. */
  void addFlushSteps(StepQueue steps) {
    for (StagePipeline pipeline : pipelines) {
      steps.addAction(() -> activateOutput(pipeline).addFlushSteps(steps));
    }
  }

  /**
   * Adds the steps that send all barriers. The future fails only after the failure has been
   * reported.
   */
  CompletableFuture<List<StreamReport.AppendedFiles>> endInterval(StepQueue steps) {
    List<CompletableFuture<StreamReport.AppendedFiles>> results = new ArrayList<>();
    for (StagePipeline pipeline : pipelines) {
      steps.addAction(() ->
          results.add(
              deployment.watchFailure(
                  pipeline.getOutputId(), activateOutput(pipeline).endInterval(steps))));
    }
    CompletableFuture<Boolean> started = new CompletableFuture<>();
    steps.addAction(() -> started.complete(true));
    return started
        .thenCompose(_ -> CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new)))
        .thenApply(_ -> results.stream().map(CompletableFuture::join).toList());
  }

  boolean hasNewTables() {
    return pipelines.stream().anyMatch(pipeline -> pipeline.getJoinTables().hasNewTables());
  }

  /** Starts to load the new joined tables. The group takes no rows until that ends. */
  void startLoad() {
    pipelines.stream()
        .filter(pipeline -> pipeline.getJoinTables().hasNewTables())
        .forEach(StagePipeline::startLoad);
  }

  boolean isLoading() {
    return findLoadingPipeline() != null;
  }

  /** See {@link JoinTables#continueLoad}. Requires {@link #isLoading}. */
  @Nullable CompletableFuture<?> continueLoad() {
    return activateOutput(requireNonNull(findLoadingPipeline())).getJoinTables().continueLoad();
  }

  /** See {@link JoinTables#getFirstUnloadedId}. */
  long getFirstUnloadedId() {
    return pipelines.stream()
        .mapToLong(pipeline -> pipeline.getJoinTables().getFirstUnloadedId())
        .reduce(Long.MAX_VALUE, Math::min);
  }

  @Override
  public void close() {
    Resources.closeAll(pipelines);
  }

  private @Nullable StagePipeline findLoadingPipeline() {
    for (StagePipeline pipeline : pipelines) {
      if (pipeline.getJoinTables().isLoading()) {
        return pipeline;
      }
    }
    return null;
  }

  /** Attributes the task's next failure to the output of {@code pipeline}, and returns that. */
  private StagePipeline activateOutput(StagePipeline pipeline) {
    activeOutputListener.accept(List.of(pipeline.getOutputId()));
    return pipeline;
  }
}
