package io.crossdock.sql.stream;

import com.google.common.collect.Sets;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.sql.decorrelation.LogicalNodes;
import io.crossdock.sql.decorrelation.StreamDomains;
import io.crossdock.vector.DataType;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides which tables and views a query looks up, and which revise its result. It examines the
 * plan before optimization, so that the decision follows the query as written.
 */
final class TableReads {
  /**
   * How the rows of a node change.
   *
   * @param domainIds the domains of the enclosing subqueries that the node reads
   * @param isCheckpointLocal true if the node's only streams are domains of appended rows. Its rows
   *     for a row of such a domain are then final when that row's checkpoint ends
   */
  private record Changes(
      boolean isStream, boolean revises, Set<Integer> domainIds, boolean isCheckpointLocal) {
    static final Changes NONE = new Changes(false, false, Set.of(), false);

    static Changes ofStream(boolean revises) {
      return new Changes(true, revises, Set.of(), false);
    }

    /** Returns the changes after an operator. */
    Changes applyOperator(boolean operatorRevises) {
      return isStream && operatorRevises && !isCheckpointLocal
          ? new Changes(true, true, domainIds, false)
          : this;
    }

    /** Returns the changes of the union or the inner join with {@code other}. */
    Changes combine(Changes other) {
      return !isStream || !other.isStream
          ? (isStream ? this : other)
          : new Changes(
              true,
              revises || other.revises,
              Set.copyOf(Sets.union(domainIds, other.domainIds)),
              isCheckpointLocal && other.isCheckpointLocal);
    }
  }

  private final StreamTarget.Kind targetKind;
  private final boolean hasAllowedLateness;
  private final Function<PlanNode.TableScan, @Nullable ViewInput> views;
  private final FallingThresholds thresholds;
  private final Set<Integer> revisingScanIds = new HashSet<>();

  /** The lookups that follow a domain, and so can get rows that their checkpoint retracts again. */
  private final Set<Integer> weightedLookupScanIds = new HashSet<>();

  /** The domains whose subqueries look up a table. */
  private final Set<Integer> lookupDomainIds = new HashSet<>();

  /** The domains that the rows of another domain fill, whose keys they include. */
  private final Set<Integer> nestedDomainIds = new HashSet<>();

  /** The nodes whose joins the optimizer must not reorder with those above them. */
  private final Set<PlanNode> fencedNodes = Sets.newIdentityHashSet();

  /** {@code query} has the {@linkplain ClockConditions#insertPlaceholders placeholders}. */
  TableReads(
      PlanNode query,
      StreamTarget target,
      Function<PlanNode.TableScan, @Nullable ViewInput> views,
      FallingThresholds thresholds) {
    targetKind = target.kind();
    hasAllowedLateness = target.allowedLatenessMicros() != null;
    this.views = views;
    this.thresholds = thresholds;
    if (!looksUpTables(query)) {
      enableChanges(query);
    }
    // A table that revises the result is itself a stream for the operators after it.
    int previousCount;
    do {
      previousCount = revisingScanIds.size();
      List.of(weightedLookupScanIds, lookupDomainIds, nestedDomainIds, fencedNodes)
          .forEach(Set::clear);
      inferChanges(query, Set.of());
      enableChangesOfCopies(query);
    } while (revisingScanIds.size() > previousCount);
  }

  /** Returns true if {@code query} reads sources, none of which has a primary key. */
  static boolean looksUpTables(PlanNode query) {
    return readsSource(query)
        && query.findNodes(PlanNode.TableScan.class).stream().noneMatch(KeyedSources::isKeyed);
  }

  static boolean readsSource(PlanNode node) {
    return node.findNodes(PlanNode.TableScan.class).stream()
        .anyMatch(scan -> scan.source() instanceof ScanSource.Kafka);
  }

  /** Returns true if {@code node} reads a source, or the changes of a view or table. */
  boolean isStream(PlanNode node) {
    return node.findNodes(PlanNode.TableScan.class).stream()
        .anyMatch(scan ->
            scan.source() instanceof ScanSource.Kafka || revisingScanIds.contains(scan.scanId()));
  }

  /**
   * Makes the scans of {@code node} read the changes of their tables and views. A table can lose
   * rows, so a target that only appends still looks it up.
   */
  void enableChanges(PlanNode node) {
    for (PlanNode.TableScan scan : listTableScans(node)) {
      if (targetKind != StreamTarget.Kind.APPEND || views.apply(scan) != null) {
        revisingScanIds.add(scan.scanId());
      }
    }
  }

  /**
   * Returns true if weighted rows may look up {@code tables}: they have no table that can change,
   * or each retraction is in the checkpoint of its insertion, and so finds the same snapshot.
   */
  boolean acceptsWeightedRows(PlanNode tables) {
    return listTableScans(tables).stream()
        .allMatch(scan -> weightedLookupScanIds.contains(scan.scanId()));
  }

  /** Returns the input of {@code join} that looks up the other, or null if it is no lookup. */
  @Nullable PlanNode findLookupInput(PlanNode.Join join) {
    boolean isLeftStream = isStream(join.left());
    if (isLeftStream == isStream(join.right()) || !allowsLookup(join.type(), isLeftStream)) {
      return null;
    }
    return isLeftStream ? join.left() : join.right();
  }

  /**
   * Returns the examined plan with the fences that keep the optimizer from moving a lookup past a
   * revising join or into a subquery, and with the checkpoint keys that lookups need.
   */
  PlanNode protectLookups(PlanNode node) {
    PlanNode result = node.mapInputs(this::protectLookups);
    if (result instanceof PlanNode.Materialize source
        && lookupDomainIds.contains(source.id())
        && !nestedDomainIds.contains(source.id())) {
      result = StreamDomains.replaceCheckpointKey(source, OptimizerMarkers.CHECKPOINT_ID);
    }
    return fencedNodes.contains(node) ? OptimizerMarkers.addFence(result) : result;
  }

  /** {@code revisingDomainIds} are the domains whose outer rows revise after their source. */
  private Changes inferChanges(PlanNode node, Set<Integer> revisingDomainIds) {
    if (node instanceof PlanNode.Join join) {
      return inferJoinChanges(join, revisingDomainIds);
    }
    List<Changes> inputs =
        node.getInputs().stream().map(input -> inferChanges(input, revisingDomainIds)).toList();
    Changes input = inputs.stream().reduce(Changes.NONE, Changes::combine);
    PlanNode.Materialize source = StreamDomains.findSource(node);
    if (source != null && input.isStream()) {
      boolean revises = input.revises() || revisingDomainIds.contains(source.id());
      if (input.isCheckpointLocal()) {
        nestedDomainIds.add(source.id());
      }
      return new Changes(
          true, revises, Set.copyOf(Sets.union(input.domainIds(), Set.of(source.id()))), !revises);
    }
    return switch (node) {
      case PlanNode.TableScan scan -> inferScanChanges(scan);
      case PlanNode.Filter filter ->
          input.applyOperator(thresholds.retractsRows(filter.predicate()));
      case PlanNode.Aggregate aggregate -> input.applyOperator(!isAppendingDistinct(aggregate));
      case PlanNode.Window _, PlanNode.Limit _ -> input.applyOperator(true);
      case PlanNode.UnionAll union when input.isStream() -> {
        union.inputs().stream().filter(branch -> !isStream(branch)).forEach(this::enableChanges);
        yield input;
      }
      default -> input;
    };
  }

  private Changes inferScanChanges(PlanNode.TableScan scan) {
    if (!revisingScanIds.contains(scan.scanId())) {
      return scan.source() instanceof ScanSource.Kafka ? Changes.ofStream(false) : Changes.NONE;
    }
    ViewInput view = views.apply(scan);
    return Changes.ofStream(view == null || thresholds.readsRetractions(view));
  }

  private boolean isAppendingDistinct(PlanNode.Aggregate aggregate) {
    return aggregate.calls().isEmpty()
        && (targetKind == StreamTarget.Kind.APPEND
            || aggregate.groupKeys().stream().allMatch(Column::hasExactEquality));
  }

  private Changes inferJoinChanges(PlanNode.Join join, Set<Integer> revisingDomainIds) {
    Changes left = inferChanges(join.left(), revisingDomainIds);
    Set<Integer> sourceIds = Sets.difference(listDomainIds(join.left()), left.domainIds());
    Changes right =
        inferChanges(
            join.right(),
            left.revises() && targetKind != StreamTarget.Kind.APPEND
                ? Sets.union(revisingDomainIds, sourceIds)
                : revisingDomainIds);
    if (!Sets.intersection(right.domainIds(), sourceIds).isEmpty()) {
      // The join gives each outer row its subquery's result, into which no other lookup may move.
      fencedNodes.add(join);
      fencedNodes.add(join.left());
      if (right.isCheckpointLocal()) {
        return left.applyOperator(thresholds.retractsRows(join.filter()));
      }
    }
    Changes result = left.combine(right);
    if (left.isStream() && right.isStream()) {
      result =
          new Changes(
                  true,
                  result.revises(),
                  Set.copyOf(Sets.difference(result.domainIds(), sourceIds)),
                  result.isCheckpointLocal())
              .applyOperator(join.type() != JoinType.INNER && join.type() != JoinType.SEMI);
      if (hasAllowedLateness && comparesTimes(join)) {
        // Another join order could pair two inputs whose times no condition bounds.
        fencedNodes.add(join);
      }
      if (result.revises()) {
        fenceLookups(join.left(), left, join.type());
        fenceLookups(join.right(), right, join.type());
      }
    } else if (result.isStream()) {
      decideLookup(join, left.isStream(), result);
    }
    return result.applyOperator(thresholds.retractsRows(join.filter()));
  }

  /**
   * Returns true if the condition reads a timestamp of each input. A target that only appends needs
   * the optimizer to move its lookups below the other joins, so only an inner join counts for it.
   */
  private boolean comparesTimes(PlanNode.Join join) {
    List<Column> times =
        Expressions.findColumns(join.filter()).stream()
            .filter(column ->
                column.type().equals(DataType.TIMESTAMP)
                    || column.type().equals(DataType.TIMESTAMPTZ))
            .toList();
    return (join.type() == JoinType.INNER || targetKind != StreamTarget.Kind.APPEND)
        && join.getInputs().stream()
            .noneMatch(input -> Collections.disjoint(input.getOutputColumns(), times));
  }

  /** Decides how a join reads its input without a stream. The other has the {@code changes}. */
  private void decideLookup(PlanNode.Join join, boolean isLeftStream, Changes changes) {
    PlanNode tables = isLeftStream ? join.right() : join.left();
    if (!allowsLookup(join.type(), isLeftStream)) {
      enableChanges(tables);
    } else if (changes.revises()) {
      // For a target that only appends, the optimizer can still move the lookup to the events.
      if (targetKind != StreamTarget.Kind.APPEND) {
        enableChanges(tables);
      } else if (!changes.domainIds().isEmpty() && !listTableScans(tables).isEmpty()) {
        throw FlowPlanner.refuseRevisingJoin();
      }
    } else if (!listTableScans(tables).isEmpty()) {
      lookupDomainIds.addAll(changes.domainIds());
      if (!listDomainIds(join).isEmpty()) {
        listTableScans(tables).forEach(scan -> weightedLookupScanIds.add(scan.scanId()));
      }
    }
  }

  /** Keeps the lookups of {@code input} before a revising join of the type {@code joinType}. */
  private void fenceLookups(PlanNode input, Changes changes, JoinType joinType) {
    List<PlanNode.TableScan> lookups =
        listTableScans(input).stream().filter(scan -> !isStream(scan)).toList();
    if (changes.revises() || lookups.isEmpty()) {
      return;
    }
    List<PlanNode> listedTables =
        joinType == JoinType.INNER ? listUnconditionalTables(input) : List.of();
    if (listedTables.isEmpty()) {
      fencedNodes.add(input);
    } else if (targetKind == StreamTarget.Kind.APPEND) {
      lookups.forEach(scan -> weightedLookupScanIds.remove(scan.scanId()));
    } else {
      listedTables.forEach(this::enableChanges);
    }
  }

  /**
   * Returns the tables that the inner joins at {@code node} add without a condition. The items of a
   * FROM list have no order, and a fence after such a table could force a cross product.
   */
  private List<PlanNode> listUnconditionalTables(PlanNode node) {
    if (!(node instanceof PlanNode.Join join) || join.type() != JoinType.INNER) {
      return List.of();
    }
    return join.getInputs().stream()
        .flatMap(input ->
            (isStream(input)
                    ? listUnconditionalTables(input)
                    : join.filter() == null
                            && !LogicalNodes.hasOneRow(input)
                            && !listTableScans(input).isEmpty()
                        ? List.of(input)
                        : List.<PlanNode>of())
                .stream())
        .toList();
  }

  /** A domain must have the values of each outer row, so it reads its tables as they do. */
  private void enableChangesOfCopies(PlanNode query) {
    Map<Integer, Set<Integer>> scanIndexesByDomain = new HashMap<>();
    List<PlanNode.Materialize> sources = listDomainSources(query);
    for (PlanNode.Materialize source : sources) {
      List<PlanNode.TableScan> scans = listTableScans(source);
      for (int index = 0; index < scans.size(); index++) {
        if (isStream(scans.get(index))) {
          scanIndexesByDomain.computeIfAbsent(source.id(), _ -> new HashSet<>()).add(index);
        }
      }
    }
    for (PlanNode.Materialize source : sources) {
      List<PlanNode.TableScan> scans = listTableScans(source);
      scanIndexesByDomain.getOrDefault(source.id(), Set.of()).stream()
          .filter(index -> index < scans.size())
          .forEach(index -> enableChanges(scans.get(index)));
    }
  }

  /** Returns false if the join's result has a row for each of some table rows. */
  static boolean allowsLookup(JoinType type, boolean isLeftStream) {
    return isLeftStream
        ? !type.tracksBuildMatches()
        : type == JoinType.INNER || type == JoinType.RIGHT;
  }

  private static List<PlanNode.Materialize> listDomainSources(PlanNode node) {
    return node.findNodes(PlanNode.Materialize.class).stream()
        .filter(StreamDomains::isSource)
        .toList();
  }

  private static Set<Integer> listDomainIds(PlanNode node) {
    return listDomainSources(node).stream()
        .map(PlanNode.Materialize::id)
        .collect(Collectors.toSet());
  }

  /** Returns the scans of tables and views. */
  static List<PlanNode.TableScan> listTableScans(PlanNode node) {
    return node.findNodes(PlanNode.TableScan.class).stream()
        .filter(scan -> scan.source() instanceof ScanSource.IcebergTable)
        .toList();
  }
}
