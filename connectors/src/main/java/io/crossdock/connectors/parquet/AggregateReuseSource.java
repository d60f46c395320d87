package io.crossdock.connectors.parquet;

import com.google.common.collect.Iterators;
import io.crossdock.connectors.parquet.AggregateCache.States;
import io.crossdock.connectors.parquet.AggregateCache.Variant;
import io.crossdock.execution.operator.BatchSource;
import io.crossdock.execution.operator.ConcurrentSources;
import io.crossdock.execution.operator.MorselSource;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.Pipeline;
import io.crossdock.execution.operator.ScanMorsel;
import io.crossdock.execution.operator.SequentialSource;
import io.crossdock.execution.operator.SlicingSource;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.execution.operator.TransformOperator;
import io.crossdock.execution.pipeline.FragmentFactory;
import io.crossdock.execution.pipeline.Operators;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Split;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.encoding.BlockDecoder;
import io.crossdock.vector.encoding.BlockEncoder;
import io.crossdock.vector.encoding.ByteSink;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Returns the states of an {@link AggregateFragment}. A morsel's states come from the cache if it
 * has them. Otherwise, if an earlier job had the conjuncts that the morsel needs, it is aggregated
 * alone and stored. All other morsels share one ordinary pipeline.
 */
final class AggregateReuseSource extends SequentialSource {
  // The stored states of a morsel take at most one byte per input row, within these bounds.
  private static final int MIN_STATE_LIMIT_BYTES = 128 << 10;
  private static final int MAX_STATE_LIMIT_BYTES = 1 << 20;

  /** With more groups, merging the states would cost a large part of what aggregating does. */
  private static final int STATE_LIMIT_BYTES_PER_GROUP = 16;

  private record MissingStates(Variant variant, ScanMorsel morsel) {}

  private final AggregateFragment fragment;
  private final List<DataType> types;

  /** The variant with the fixed conjuncts, which keeps the history of the group counts. */
  private final Variant template;

  private final MorselSource morsels;
  private final FragmentFactory factory;
  private final AggregateCache cache;
  private final ConjunctProver prover;
  private final OperatorContext context;
  private final BlockDecoder decoder;
  private final BlockEncoder encoder;
  private final ByteSink sink = new ByteSink();
  private final Map<BitSet, Variant> variantsByConjuncts = new HashMap<>();

  // The morsels that were taken from the task and have not been processed.
  private final Queue<States> cachedStates = new ArrayDeque<>();
  private final Queue<MissingStates> missingStates = new ArrayDeque<>();
  private final Queue<ScanMorsel> ordinaryMorsels = new ArrayDeque<>();

  private long reusedCount;

  AggregateReuseSource(
      AggregateFragment fragment,
      Variant template,
      MorselSource morsels,
      FragmentFactory factory,
      AggregateCache cache,
      ConjunctProver prover,
      OperatorContext context) {
    this.fragment = fragment;
    this.types = fragment.node().getOutputTypes();
    this.template = template;
    this.morsels = morsels;
    this.factory = factory;
    this.cache = cache;
    this.prover = prover;
    this.context = context;
    this.decoder = new BlockDecoder(types);
    this.encoder = new BlockEncoder(types);
  }

  @Override
  protected @Nullable SourceOperator createNextSource() {
    if (cachedStates.isEmpty()
        && missingStates.isEmpty()
        && ordinaryMorsels.isEmpty()
        && !takeMorsel(0, false)) {
      return null;
    }
    if (!ordinaryMorsels.isEmpty()) {
      // A join with an empty build never opens its scan, and must still consume this morsel.
      Queue<ScanMorsel> first = new ArrayDeque<>(List.of(ordinaryMorsels.remove()));
      return factory.createSource(
          fragment.scan().scanId(),
          (heldCount, isWaiting) ->
              first.isEmpty() ? pollOrdinaryMorsel(heldCount, isWaiting) : first.remove());
    }
    PlanNode.Aggregate node = fragment.node();
    return new Pipeline(
        new ConcurrentSources(this::openMorselStates),
        Operators.create(
            new PlanNode.Aggregate(
                node, node.groupKeys(), node.calls(), PlanNode.AggregateStep.INTERMEDIATE),
            context));
  }

  /** Adds the task's next morsel to one of the queues. Returns false if none is granted. */
  private boolean takeMorsel(int heldCount, boolean isWaiting) {
    ScanMorsel morsel = morsels.pollMorsel(heldCount + missingStates.size(), isWaiting);
    if (morsel == null) {
      return false;
    }
    BitSet conjunctIndexes = prover.findUnprovenConjuncts(((Split.File) morsel.split()).file());
    if (conjunctIndexes == null) {
      ordinaryMorsels.add(morsel);
      return true;
    }
    Variant variant =
        variantsByConjuncts.computeIfAbsent(
            conjunctIndexes,
            indexes -> cache.registerVariant(fragment, indexes, context.getJobId()));
    States states = cache.findStates(variant, morsel);
    if (states != null) {
      cachedStates.add(states);
      reusedCount++;
    } else if (variant.isRepeatedBy(context.getJobId()) && isStoringStates()) {
      missingStates.add(new MissingStates(variant, morsel));
    } else {
      ordinaryMorsels.add(morsel);
    }
    return true;
  }

  private boolean isStoringStates() {
    return !template.hasManyGroups() && !factory.repeatsBuilds();
  }

  private @Nullable ScanMorsel pollOrdinaryMorsel(int heldCount, boolean isWaiting) {
    boolean hasMorsel = true;
    while (hasMorsel && ordinaryMorsels.isEmpty()) {
      hasMorsel = takeMorsel(heldCount, isWaiting);
    }
    return ordinaryMorsels.poll();
  }

  /** Returns null at the end of the input, and if only ordinary morsels are queued. */
  private @Nullable SourceOperator openMorselStates() {
    while (!missingStates.isEmpty() && !isStoringStates()) {
      ordinaryMorsels.add(missingStates.remove().morsel());
    }
    if (cachedStates.isEmpty() && missingStates.isEmpty() && ordinaryMorsels.isEmpty()) {
      takeMorsel(0, false);
    }
    States states = cachedStates.poll();
    if (states != null) {
      return openStates(states);
    }
    MissingStates missing = missingStates.poll();
    if (missing == null) {
      return null;
    }
    // A concurrent job may have stored the states since the morsel was taken.
    states = cache.findStates(missing.variant(), missing.morsel());
    if (states != null) {
      reusedCount++;
      return openStates(states);
    }
    Queue<ScanMorsel> input = new ArrayDeque<>(List.of(missing.morsel()));
    return new Pipeline(
        new SlicingSource(
            factory.createSource(fragment.scan().scanId(), (_, _) -> input.poll()), types),
        new StateRecorder(missing));
  }

  private SourceOperator openStates(States states) {
    return new BatchSource(
        Iterators.transform(states.blocks().iterator(), block -> decoder.decode(block, 0)));
  }

  @Override
  public void close() {
    context.addMetric("reused_partial_aggregates", reusedCount);
    super.close();
  }

  /** Passes on the states of one morsel, and stores them if they are complete and small. */
  private final class StateRecorder extends TransformOperator {
    private final MissingStates key;
    private final long limitBytes;
    private final List<byte[]> blocks = new ArrayList<>();
    private long groupCount;
    private long sizeBytes;

    StateRecorder(MissingStates key) {
      this.key = key;
      long rowCount = key.morsel().split().estimateRowCount() / key.morsel().partCount();
      limitBytes = Math.clamp(rowCount, MIN_STATE_LIMIT_BYTES, MAX_STATE_LIMIT_BYTES);
    }

    private boolean isOversized() {
      return Math.max(sizeBytes, groupCount * STATE_LIMIT_BYTES_PER_GROUP) > limitBytes;
    }

    @Override
    protected RowBatch transformBatch(RowBatch batch) {
      releaseInput();
      groupCount += batch.rowCount();
      if (!isOversized()) {
        sink.clear();
        encoder.encodeRange(batch, 0, batch.rowCount(), sink);
        blocks.add(sink.toByteArray());
        sizeBytes += sink.getSize();
      }
      return batch;
    }

    @Override
    public void close() {
      if (isFinished()) {
        template.recordMorsel(isOversized());
        if (!isOversized()) {
          cache.putStates(key.variant(), key.morsel(), new States(List.copyOf(blocks)), sizeBytes);
        }
      }
    }
  }
}
