package io.crossdock.master.statement.stream;

import io.crossdock.metastore.stream.StreamOptions;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanPlanner;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.table.StoredNumerics;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.optimizer.Optimizer;
import io.crossdock.sql.optimizer.settings.OptimizerSettings;
import io.crossdock.sql.stream.StreamPlanner;
import io.crossdock.sql.stream.StreamTarget;
import io.crossdock.sql.stream.ViewInput;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Converts the logical plan of a view or sink to its stream plan. */
public record OutputPlanner(ScanPlanner scanPlanner, EvaluationContext context, IdAllocator ids) {
  public StreamPlan planStream(
      PlanNode query,
      StreamTarget target,
      Function<PlanNode.TableScan, @Nullable ViewInput> viewFinder) {
    // A stream's plan has no stages, so the size of the cluster does not affect it.
    Optimizer optimizer =
        new Optimizer(
            scanPlanner, ids, context.toStreamContext(), new OptimizerSettings(1, 1, 1L << 30));
    return StreamPlanner.planStream(
        checkStoredNumbers(query), optimizer::optimizeLogical, context, ids, target, viewFinder);
  }

  public static StreamTarget createTarget(StreamTarget.Kind kind, Map<String, String> options) {
    Duration lateness = StreamOptions.getAllowedLateness(options);
    return new StreamTarget(
        kind,
        TimeUnit.MICROSECONDS.convert(StreamOptions.getRetention(options)),
        lateness.isZero() ? null : TimeUnit.MICROSECONDS.convert(lateness));
  }

  public static ViewInput createViewInput(StreamOutput view) {
    return ViewInput.ofPlan(
        view.getId(),
        view.spec().table().columns().stream().map(TableColumn::name).toList(),
        view.spec().plan());
  }

  /**
   * A number that the table cannot hold fails its row in the plan, instead of the file's writer.
   */
  private PlanNode checkStoredNumbers(PlanNode query) {
    if (query.getOutputTypes().stream().noneMatch(StoredNumerics::needsExactCopy)) {
      return query;
    }
    return new PlanNode.Project(
        query,
        query.getOutputColumns().stream()
            .map(column ->
                new PlanNode.Assignment(
                    ids.createColumn(column.name(), column.type()),
                    StoredNumerics.needsExactCopy(column.type())
                        ? new Expression.Call("check_storable", List.of(column), column.type())
                        : column))
            .toList());
  }
}
