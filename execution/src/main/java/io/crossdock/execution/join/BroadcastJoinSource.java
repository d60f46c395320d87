package io.crossdock.execution.join;

import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.OperatorMemory;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.operator.SequentialSource;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A join whose table comes from {@link SharedJoinBuilds}. */
public final class BroadcastJoinSource extends SequentialSource {
  private final PlanNode.Join join;
  private final Supplier<SourceOperator> buildFactory;
  private final HashJoinSource.ProbeFactory probeFactory;
  private final SharedJoinBuilds sharedBuilds;
  private final OperatorContext context;
  private Consumer<JoinTable> tableListener = _ -> {};
  private @Nullable SourceOperator buildSource;
  private @Nullable JoinTableBuilder builder;
  private boolean holdsClaim;
  private boolean isProbing;
  private boolean buildsOnly;
  private Iterator<Supplier<@Nullable BroadcastJoinSource>> laterJoins =
      Collections.emptyIterator();

  public BroadcastJoinSource(
      PlanNode.Join join,
      Supplier<SourceOperator> buildFactory,
      HashJoinSource.ProbeFactory probeFactory,
      SharedJoinBuilds sharedBuilds,
      OperatorContext context) {
    this.join = join;
    this.buildFactory = buildFactory;
    this.probeFactory = probeFactory;
    this.sharedBuilds = sharedBuilds;
    this.context = context;
  }

  /**
   * Passes the table to {@code listener} if this source builds it from the whole build input.
   * Returns this source.
   */
  public BroadcastJoinSource withTableListener(Consumer<JoinTable> listener) {
    tableListener = listener;
    return this;
  }

  /**
   * Makes this source build the tables of {@code joins}, which its probe side will need, while
   * another driver builds its own. A supplier returns null to skip a join. Returns this source.
   */
  public BroadcastJoinSource withLaterJoins(List<Supplier<@Nullable BroadcastJoinSource>> joins) {
    laterJoins = joins.iterator();
    return this;
  }

  private SourceOperator awaitBuild(CompletableFuture<Void> future) {
    while (laterJoins.hasNext()) {
      BroadcastJoinSource later = laterJoins.next().get();
      if (later != null) {
        later.buildsOnly = true;
        return new EarlyBuild(later);
      }
    }
    return SourceOperator.awaitFuture(future);
  }

  @Override
  protected @Nullable SourceOperator createNextSource() {
    if (isProbing) {
      return null;
    }
    SharedJoinBuilds.Claim claim =
        builder == null ? sharedBuilds.claimBuild(join) : publishBuild(builder);
    if (buildsOnly && !(claim instanceof SharedJoinBuilds.Claim.Granted)) {
      return null;
    }
    return switch (claim) {
      case SharedJoinBuilds.Claim.Granted _ -> {
        holdsClaim = true;
        builder =
            new JoinTableBuilder(
                join,
                new OperatorMemory(sharedBuilds.createReservation(), context),
                JoinTableBuilder.OverflowPolicy.STOP,
                context.getEvaluationContext());
        buildSource = buildFactory.get();
        yield builder.createLoader(buildSource);
      }
      case SharedJoinBuilds.Claim.Pending pending -> awaitBuild(pending.future());
      case SharedJoinBuilds.Claim.Built built -> {
        isProbing = true;
        yield HashJoinSource.probeTable(join, built.table(), probeFactory, context);
      }
      case SharedJoinBuilds.Claim.Oversized _ -> {
        isProbing = true;
        yield new HashJoinSource(join, buildFactory, probeFactory, context);
      }
    };
  }

  @Override
  public void close() {
    if (holdsClaim) {
      sharedBuilds.endBuild(join, null);
    }
    Resources.closeAll(super::close, buildSource, builder);
  }

  private SharedJoinBuilds.Claim publishBuild(JoinTableBuilder finishedBuilder) {
    SharedJoinBuilds.Claim result =
        finishedBuilder.isOverflowed()
            ? new SharedJoinBuilds.Claim.Oversized()
            : new SharedJoinBuilds.Claim.Built(finishedBuilder.getTable(), finishedBuilder);
    if (result instanceof SharedJoinBuilds.Claim.Built built) {
      tableListener.accept(built.table());
    }
    SourceOperator source = buildSource;
    buildSource = null;
    builder = null;
    holdsClaim = false;
    sharedBuilds.endBuild(join, result);
    Resources.closeAll(
        source, result instanceof SharedJoinBuilds.Claim.Oversized ? finishedBuilder : null);
    return result;
  }

  /**
   * Runs a build that may turn out to be unneeded, and so must not fail the query. After an error,
   * the driver that needs the table builds it again.
   */
  private static final class EarlyBuild implements SourceOperator {
    private final SourceOperator build;
    private boolean hasFailed;

    EarlyBuild(SourceOperator build) {
      this.build = build;
    }

    @Override
    public @Nullable RowBatch pollOutput() {
      try {
        return build.pollOutput();
      } catch (QueryException _) {
        hasFailed = true;
        return null;
      }
    }

    @Override
    public boolean isFinished() {
      return hasFailed || build.isFinished();
    }

    @Override
    public @Nullable CompletableFuture<?> getBlockingFuture() {
      return build.getBlockingFuture();
    }

    @Override
    public void close() {
      build.close();
    }
  }
}
