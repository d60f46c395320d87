package io.crossdock.worker;

import io.crossdock.execution.join.CachedJoinBuild;
import io.crossdock.execution.operator.JoinInputCache;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.Split;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.protocol.MasterMessage.StartStage;
import io.crossdock.storage.FeatureFlag;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the hash tables of broadcast joins in the worker's {@link JoinInputCache}. */
final class CachedBuilds {

  private record FileRows(List<Split> splits, List<TableColumn> columns) {}

  /**
   * A filter and a projection of {@code inputKey}, in which the id of a column is its index in that
   * input.
   */
  private record SelectedRows(
      Object inputKey, List<Expression> conjuncts, List<Expression> outputs) {}

  private final JoinInputCache cache;
  private final StartStage stage;
  private final OperatorContext context;

  CachedBuilds(JoinInputCache cache, StartStage stage, OperatorContext context) {
    this.cache = cache;
    this.stage = stage;
    this.context = context;
  }

  /** A job with a limit on operator memory builds its own tables, to which the limit applies. */
  @Nullable CachedJoinBuild findBuild(PlanNode.Join join) {
    Object inputKey =
        context.getEvaluationContext().operatorMemoryBytes() > 0
                || join.keys().isEmpty()
                || !FeatureFlag.HASH_TABLE_CACHE.isEnabled()
            ? null
            : findInputKey(join.right());
    return inputKey == null
        ? null
        : new CachedJoinBuild(cache, join, inputKey, listFileLocations(join.right()));
  }

  private List<String> listFileLocations(PlanNode build) {
    return build.findNodes(PlanNode.TableScan.class).stream()
        .flatMap(scan -> stage.replicatedSplits().getOrDefault(scan.scanId(), List.of()).stream())
        .flatMap(split ->
            split instanceof Split.File file ? Stream.of(file.file().path()) : Stream.empty())
        .distinct()
        .toList();
  }

  /**
   * Returns a key that determines the rows of {@code node}, or null unless they are rows of a
   * table's files.
   */
  private @Nullable Object findInputKey(PlanNode node) {
    return switch (node) {
      case PlanNode.TableScan scan
          when scan.isReplicated() && scan.source() instanceof ScanSource.IcebergTable ->
          selectRows(
              new FileRows(
                  stage.replicatedSplits().getOrDefault(scan.scanId(), List.of()),
                  scan.columns().stream().map(PlanNode.ScanColumn::source).toList()),
              scan.columns().stream().map(PlanNode.ScanColumn::column).toList(),
              scan.filter(),
              scan.outputs());
      case PlanNode.Project(PlanNode input, List<PlanNode.Assignment> assignments) ->
          selectRows(
              findInputKey(input),
              input.getOutputColumns(),
              null,
              assignments.stream().map(PlanNode.Assignment::expression).toList());

      default -> null;
    };
  }

  /**
   * Returns null if an expression has a function or a cast, whose result can depend on the session
   * or the time.
   */
  private static @Nullable SelectedRows selectRows(
      @Nullable Object inputKey,
      List<Column> inputColumns,
      @Nullable Expression filter,
      List<? extends Expression> outputs) {
    List<Expression> conjuncts = Expressions.splitConjuncts(filter);
    if (inputKey == null
        || Stream.concat(conjuncts.stream(), outputs.stream())
            .anyMatch(expression ->
                Expressions.containsMatch(
                    expression,
                    node -> node instanceof Expression.Call || node instanceof Expression.Cast))) {
      return null;
    }
    Map<Column, Column> indexedColumns = new HashMap<>();
    for (int i = 0; i < inputColumns.size(); i++) {
      indexedColumns.put(inputColumns.get(i), new Column(i, "", inputColumns.get(i).type()));
    }
    UnaryOperator<Expression> indexer =
        expression -> Expressions.replaceColumns(expression, indexedColumns);
    return new SelectedRows(
        inputKey, conjuncts.stream().map(indexer).toList(), outputs.stream().map(indexer).toList());
  }
}
