package io.crossdock.streaming.migration;

import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.ViewBinding;
import io.crossdock.metastore.lease.JobLease;
import io.crossdock.metastore.stream.Dependency;
import io.crossdock.metastore.stream.PlanDefect;
import io.crossdock.metastore.stream.RelationIndex;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.sql.Statement.Privilege;
import io.crossdock.vector.DataType;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts the materialized views and sinks of the first three releases. */
public final class OutputUpgrade {
  /** Resolves the names in the statement that created an output. */
  public interface InputResolver {
    /** Returns the relations that the query names; for an invalid query, those before the error. */
    List<ViewBinding.Input> listInputs(
        MetadataTransaction transaction, String createSql, List<String> searchPath);
  }

  /** Plans the statement that created an output. */
  public interface StatementPlanner {
    /** Returns empty if the statement is invalid, or reads other relations than the output. */
    Optional<StreamPlan> planOutput(
        MetadataTransaction transaction, StreamOutput output, List<String> searchPath);
  }

  private record StoredContext(@Nullable Boolean isStream, int functionVersion) {}

  private record StoredStage() {}

  /** Writing an output again gives it stages. */
  private record StoredPlan(StoredContext context, @Nullable List<StoredStage> stages) {
    /**
     * The first two releases did not store {@code isStream}, and 20858241 gave their plans the
     * {@code functionVersion} 1.
     */
    boolean hasEarlierFunctions() {
      return context.isStream() == null || context.functionVersion() == 1;
    }
  }

  private final InputResolver inputResolver;
  private final StatementPlanner planner;

  public OutputUpgrade(InputResolver inputResolver, StatementPlanner planner) {
    this.planner = planner;
    this.inputResolver = inputResolver;
  }

  /** Requires that the plain views have their bindings. */
  public void upgradeOutputs(MetadataLog log) {
    MetadataSnapshot snapshot = log.readSnapshot();
    snapshot
        .list(StreamCatalog.OUTPUTS)
        .forEach((outputId, output) -> {
          if (needsUpgrade(snapshot, output)) {
            log.update(transaction ->
                transaction
                    .get(StreamCatalog.OUTPUTS, outputId)
                    .filter(current -> needsUpgrade(transaction.getSnapshot(), current))
                    .ifPresent(current -> upgradeOutput(transaction, current)));
          }
        });
  }

  private static boolean needsUpgrade(MetadataSnapshot snapshot, StreamOutput output) {
    return readStoredPlan(snapshot, output).stages() == null;
  }

  private static StoredPlan readStoredPlan(MetadataSnapshot snapshot, StreamOutput output) {
    record Spec(StoredPlan plan) {}
    record Output(Spec spec) {}
    return snapshot
        .decodeAs(StreamCatalog.OUTPUTS, output.getId(), Output.class)
        .orElseThrow()
        .spec()
        .plan();
  }

  private void upgradeOutput(MetadataTransaction transaction, StreamOutput stored) {
    boolean isOfFirstRelease = stored.dependencies().isEmpty();
    StreamOutput output = isOfFirstRelease ? convertFirstRelease(transaction, stored) : stored;
    Optional<StreamPlan> replacement = findReplacement(transaction, output);
    StreamPlan plan = replacement.orElse(output.spec().plan());
    boolean hasEarlierFunctions =
        readStoredPlan(transaction.getSnapshot(), stored).hasEarlierFunctions();
    OutdatedText outdatedText = new OutdatedText(plan);
    if (replacement.isEmpty() && outdatedText.dependsOnPaddingOrScale()) {
      output =
          failOutput(
              transaction,
              output,
              "the plan of an earlier release can give CHAR values another padding, or NUMERIC values another scale, than the query");
    }
    if (hasEarlierFunctions) {
      Optional<String> functionName = outdatedText.findCorrectedFunctionInState();
      if (functionName.isPresent()) {
        output =
            failOutput(
                transaction,
                output,
                "the stored groups can have results of %s that have since been corrected"
                    .formatted(functionName.get()));
      }
      plan = FunctionCallUpgrade.upgradePlan(plan);
    }
    transaction.put(
        StreamCatalog.OUTPUTS, output.getId(), output.withSpec(output.spec().withPlan(plan)));
    // The second release computed wrong rows from the correct states of the first one's plans.
    if (isOfFirstRelease
        || replacement.isPresent()
        || (hasEarlierFunctions && FunctionCallUpgrade.hasCallAfterAggregation(plan))) {
      StreamCatalog.listState(transaction, StreamCatalog.STATE_FILES, output.getId())
          .forEach((key, file) -> {
            if (file.segment().storeIndex() == 0) {
              transaction.put(StreamCatalog.STATE_FILES, key, file.withStaleRows());
            }
          });
    }
    transaction
        .get(JobLease.KEYSPACE, output.spec().jobId())
        .ifPresent(lease -> lease.advanceEpoch(transaction));
  }

  /** Returns a plan with today's text of CHAR and conditional NUMERIC values. */
  private Optional<StreamPlan> findReplacement(
      MetadataTransaction transaction, StreamOutput output) {
    StreamPlan stored = output.spec().plan();
    if (!PlanReplacement.mayHaveOutdatedText(stored)) {
      return Optional.empty();
    }
    return listSearchPaths(transaction, output).stream()
        .filter(_ -> PlanReplacement.isReproducible(output))
        .flatMap(searchPath -> planner.planOutput(transaction, output, searchPath).stream())
        .findFirst()
        .filter(plan -> PlanReplacement.canReplace(stored, plan))
        .map(plan ->
            StreamPlan.ofChain(
                plan.stages().getFirst().transform(),
                plan.findFinalAggregation(),
                stored.context()));
  }

  /** Stops an output that would differ from its query. It keeps its rows, state and offsets. */
  private static StreamOutput failOutput(
      MetadataTransaction transaction, StreamOutput output, String cause) {
    String repairStep =
        output.sinkName() == null
            ? "create a second view and SWAP them"
            : "run CREATE OR REPLACE SINK";
    return PlanDefect.failOutput(transaction, output, "%s; %s".formatted(cause, repairStep));
  }

  private StreamOutput convertFirstRelease(MetadataTransaction transaction, StreamOutput output) {
    OutputSpec spec = output.spec();
    if (!StreamCatalog.listState(transaction, StreamCatalog.RANGES, output.getId()).isEmpty()) {
      spec = spec.withPlan(JsonStateUpgrade.upgradePlan(spec.plan()));
    }
    StreamOutput upgraded =
        new StreamOutput(
            spec,
            output.sinkName(),
            output.tableId(),
            output.errorTableId(),
            output.joinedTableIds(),
            findDependencies(transaction, output),
            output.functions(),
            output.ownerName(),
            output.sql(),
            output.createdMillis(),
            output.status(),
            output.error());
    if (dependsOnArrivalOrder(spec.plan().findFinalAggregation())) {
      upgraded =
          failOutput(
              transaction,
              upgraded,
              "an aggregate with DISTINCT of INTERVAL depends on whether 1 day or 24 hours arrives first");
    }
    return upgraded;
  }

  private static boolean dependsOnArrivalOrder(@Nullable AggregationPlan aggregation) {
    return aggregation != null
        && aggregation.calls().stream()
            .anyMatch(call -> call.isDistinct() && call.output().type().equals(DataType.INTERVAL));
  }

  /**
   * The plan does not show the plain views that the query read, and the creator's search path was
   * not stored. So a search path counts only if the query then reads every relation of the plan.
   * Without one, the owner needs SELECT on those relations themselves.
   */
  private List<Dependency> findDependencies(MetadataTransaction transaction, StreamOutput output) {
    RelationIndex relations = new RelationIndex(transaction.getSnapshot());
    Relation source = relations.findById(output.spec().jobId()).orElseThrow();
    Set<String> scannedIds = new HashSet<>(Set.of(source.id()));
    output
        .joinedTableIds()
        .forEach((name, id) ->
            scannedIds.add(relations.findByNameOrId(name, id).map(Relation::id).orElse(id)));
    Stream<Dependency> reads =
        listSearchPaths(transaction, output).stream()
            .map(searchPath ->
                listReads(
                    transaction,
                    inputResolver.listInputs(transaction, output.sql(), searchPath),
                    output.ownerName()))
            .filter(candidate ->
                candidate.stream()
                    .map(Dependency::relationId)
                    .collect(Collectors.toSet())
                    .containsAll(scannedIds))
            .findFirst()
            .map(Set::stream)
            .orElseGet(() -> listDirectReads(output, source));
    Stream<Dependency> writes =
        relations
            .findById(output.tableId())
            .filter(_ -> output.sinkName() != null)
            .map(table -> Dependency.of(table, output.ownerName(), Privilege.INSERT))
            .stream();
    return Stream.concat(reads, writes).toList();
  }

  private static Stream<Dependency> listDirectReads(StreamOutput output, Relation source) {
    return Stream.concat(
        Stream.of(Dependency.of(source, output.ownerName(), Privilege.SELECT)),
        output.joinedTableIds().entrySet().stream()
            .map(table ->
                new Dependency(
                    table.getValue(),
                    table.getKey(),
                    Relation.Kind.TABLE,
                    output.ownerName(),
                    Privilege.SELECT,
                    null,
                    null,
                    null)));
  }

  /** Returns for each schema a path that starts with it, with the likeliest schemas first. */
  public static List<List<String>> listSearchPaths(
      MetadataTransaction transaction, StreamOutput output) {
    Set<String> schemaNames =
        new LinkedHashSet<>(List.of(output.ownerName(), Relations.DEFAULT_SCHEMA));
    schemaNames.addAll(transaction.getSnapshot().list(Relations.SCHEMAS).keySet());
    return schemaNames.stream()
        .map(first -> Stream.concat(Stream.of(first), schemaNames.stream()).toList())
        .toList();
  }

  /** Returns the reads of {@code inputs}, and those of the plain views among them at any depth. */
  private static Set<Dependency> listReads(
      MetadataTransaction transaction, List<ViewBinding.Input> inputs, String roleName) {
    Set<Dependency> reads = new LinkedHashSet<>();
    addReads(transaction, inputs, roleName, reads);
    return reads;
  }

  private static void addReads(
      MetadataTransaction transaction,
      List<ViewBinding.Input> inputs,
      String roleName,
      Set<Dependency> reads) {
    for (ViewBinding.Input input : inputs) {
      Relation relation =
          Relations.findRelation(transaction, input.schemaName(), input.writtenName().name())
              .orElse(null);
      if (relation != null && reads.add(Dependency.of(relation, roleName, Privilege.SELECT))) {
        transaction
            .get(ViewBinding.KEYSPACE, relation.id())
            .ifPresent(
                binding -> addReads(transaction, binding.inputs(), relation.ownerName(), reads));
      }
    }
  }
}
