package io.crossdock.execution.join;

import io.crossdock.execution.hash.PartitionedRows;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.OperatorMemory;
import io.crossdock.execution.operator.Pipeline;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.operator.SequentialSource;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.plan.PlanNode;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A join with a private build side. It builds the table, and then opens the probe side with the
 * table's runtime filters.
 *
 * <p>If the build side exceeds its memory, both sides are partitioned into spill files and each
 * partition is joined by another instance (a grace join). A partition that further hashing cannot
 * divide, such as a hot key, is joined one block of build rows at a time.
 */
public final class HashJoinSource extends SequentialSource {
  private static final int PARTITION_COUNT = 16;
  private static final int MAX_DEPTH = 4;

  /** A build may always allocate this many rows in advance. */
  private static final int MIN_PREALLOCATION_LIMIT = 1 << 18;

  /** Covers the widest fixed-width value, and a column's share of the index. */
  private static final int PREALLOCATED_BYTES_PER_VALUE = 32;

  /** Opens the probe side. */
  public interface ProbeFactory {
    SourceOperator openProbe(List<RuntimeFilter> runtimeFilters);
  }

  private final PlanNode.Join join;
  private final Supplier<SourceOperator> buildFactory;
  private final ProbeFactory probeFactory;
  private final OperatorContext context;
  private final int depth;

  /**
   * Not null if the join runs in blocks, which requires that the probe side returns the same
   * sequence of rows each time.
   */
  private final @Nullable ProbeOutcomes blockOutcomes;

  private Supplier<@Nullable SourceOperator> nextStep = this::loadBuild;
  private Consumer<JoinTable> tableListener = _ -> {};
  private @Nullable SourceOperator buildSource;
  private @Nullable JoinTableBuilder builder;
  private @Nullable PartitionedRows buildRows;
  private @Nullable PartitionedRows probeRows;
  private int nextPartition;
  private int expectedRowCount;

  public HashJoinSource(
      PlanNode.Join join,
      Supplier<SourceOperator> buildFactory,
      ProbeFactory probeFactory,
      OperatorContext context) {
    this(join, buildFactory, probeFactory, context, 0, false);
  }

  private HashJoinSource(
      PlanNode.Join join,
      Supplier<SourceOperator> buildFactory,
      ProbeFactory probeFactory,
      OperatorContext context,
      int depth,
      boolean runsInBlocks) {
    this.join = join;
    this.buildFactory = buildFactory;
    this.probeFactory = probeFactory;
    this.context = context;
    this.depth = depth;
    blockOutcomes = runsInBlocks ? new ProbeOutcomes() : null;
  }

  /** Returns the join of a whole table, or null if it has no rows whatever the probe side. */
  static @Nullable SourceOperator probeTable(
      PlanNode.Join join, JoinTable table, ProbeFactory probeFactory, OperatorContext context) {
    if (table.getRowCount() == 0 && !JoinSemantics.keepsUnmatchedProbeRows(join.type())) {
      return null;
    }
    JoinProbeOperator probe = new JoinProbeOperator(join, table, context.getEvaluationContext());
    return new Pipeline(probeFactory.openProbe(table.getRuntimeFilters()), probe);
  }

  /**
   * Passes the table to {@code listener} if this source builds it from the whole build input.
   * Returns this source.
   */
  public HashJoinSource withTableListener(Consumer<JoinTable> listener) {
    tableListener = listener;
    return this;
  }

  /** Sizes the build side like that of the previous partition. Returns this source. */
  public HashJoinSource withPreviousRowCount(int rowCount) {
    long rowBytes = PREALLOCATED_BYTES_PER_VALUE * (join.right().getOutputColumns().size() + 1L);
    long rowLimit = Math.max(MIN_PREALLOCATION_LIMIT, context.getDirectTableBytes() / rowBytes);
    expectedRowCount = (int) (Math.min(rowLimit, rowCount) * 9 / 8);
    return this;
  }

  @Override
  protected @Nullable SourceOperator createNextSource() {
    return nextStep.get();
  }

  @Override
  public void close() {
    Resources.closeAll(super::close, buildSource, builder, buildRows, probeRows);
  }

  private SourceOperator loadBuild() {
    if (buildSource == null) {
      buildSource = buildFactory.get();
    }
    Resources.closeAll(builder);
    builder =
        new JoinTableBuilder(
            join,
            new OperatorMemory(context),
            blockOutcomes == null
                ? JoinTableBuilder.OverflowPolicy.STOP
                : JoinTableBuilder.OverflowPolicy.INDEX_PREFIX,
            context.getEvaluationContext());
    builder.expectRows(expectedRowCount);
    nextStep = this::startProbe;
    return builder.createLoader(buildSource);
  }

  private @Nullable SourceOperator startProbe() {
    JoinTableBuilder finishedBuilder = Objects.requireNonNull(builder);
    nextStep = () -> null;
    if (blockOutcomes != null) {
      blockOutcomes.startPass(!finishedBuilder.isOverflowed());
      if (finishedBuilder.isOverflowed()) {
        context.addMetric("join_extra_passes", 1);
        nextStep = this::loadBuild;
      }
      JoinProbeOperator probe =
          new JoinProbeOperator(
              join, finishedBuilder.getTable(), context.getEvaluationContext(), blockOutcomes);
      return new Pipeline(probeFactory.openProbe(List.of()), probe);
    }
    if (finishedBuilder.isOverflowed()) {
      context.addMetric("join_spills", 1);
      buildRows = createPartitions(join.right(), JoinSemantics.getBuildKeyIndexes(join));
      nextStep = this::spillRemainingBuildRows;
      return buildRows.createLoader(finishedBuilder.openRows());
    }
    takeBuildSource().close();
    tableListener.accept(finishedBuilder.getTable());
    return probeTable(join, finishedBuilder.getTable(), probeFactory, context);
  }

  private SourceOperator spillRemainingBuildRows() {
    Resources.closeAll(builder);
    builder = null;
    nextStep = this::spillProbeRows;
    return Objects.requireNonNull(buildRows).createLoader(takeBuildSource());
  }

  private SourceOperator spillProbeRows() {
    Objects.requireNonNull(buildRows).seal();
    probeRows = createPartitions(join.left(), JoinSemantics.getProbeKeyIndexes(join));
    nextStep =
        () -> {
          Objects.requireNonNull(probeRows).seal();
          nextStep = this::joinNextPartition;
          return joinNextPartition();
        };
    return probeRows.createLoader(probeFactory.openProbe(List.of()));
  }

  private @Nullable SourceOperator joinNextPartition() {
    PartitionedRows build = Objects.requireNonNull(buildRows);
    PartitionedRows probe = Objects.requireNonNull(probeRows);
    while (nextPartition < build.getPartitionCount()) {
      int partition = nextPartition++;
      if (probe.getRowCount(partition) > 0 || join.type().tracksBuildMatches()) {
        boolean isIndivisible =
            depth + 1 == MAX_DEPTH
                || build.getRowCount(partition) > build.getTotalRowCount() * 7 / 8;
        return new HashJoinSource(
            join,
            () -> build.openPartition(partition),
            _ -> probe.openPartition(partition),
            context,
            depth + 1,
            isIndivisible);
      }
    }
    return null;
  }

  private PartitionedRows createPartitions(PlanNode input, int[] keyIndexes) {
    int partitionCount =
        join.keys().isEmpty() || JoinSemantics.hasNullableMark(join) ? 1 : PARTITION_COUNT;
    PartitionedRows rows =
        new PartitionedRows(input.getOutputTypes(), keyIndexes, partitionCount, depth, context);
    rows.startSpilling();
    return rows;
  }

  private SourceOperator takeBuildSource() {
    SourceOperator source = Objects.requireNonNull(buildSource);
    buildSource = null;
    return source;
  }
}
