package io.crossdock.metastore.stream;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Streams;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.StoredFunction;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.api.SqlParser;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stored definition of a materialized view or sink.
 *
 * @param sinkName null for a view, which has the name of its table
 * @param tableId that of the error table for a Kafka sink, which has no other
 * @param joinedTableIds the relation id of each joined table, by its name in the plan. It includes
 *     those of the earlier queries of a replaced sink
 * @param dependencies empty for an output of the first release, until {@link OutputUpgrade}
 *     converts it
 * @param functions the user functions whose bodies the plan contains
 * @param error the cause of the status FAILED
 */
public record StreamOutput(
    OutputSpec spec,
    @Nullable QualifiedName sinkName,
    String tableId,
    String errorTableId,
    Map<String, String> joinedTableIds,
    List<Dependency> dependencies,
    List<StoredFunction> functions,
    String ownerName,
    String sql,
    long createdMillis,
    Status status,
    @Nullable String error) {
  /** Only RUNNING outputs are deployed. The others keep their state and offsets. */
  public enum Status {
    RUNNING,
    PAUSED,
    FAILED
  }

  public StreamOutput {
    dependencies = requireNonNullElse(dependencies, List.of());
    functions = requireNonNullElse(functions, List.of());
  }

  public String getId() {
    return spec.outputId();
  }

  public List<SourceInput> listInputs() {
    return SourceInput.listInputs(getId(), spec.sourceIds(), spec.plan());
  }

  public SourceInput getInput(String sourceId) {
    return listInputs().get(spec.sourceIds().indexOf(sourceId));
  }

  /** Returns the table that {@code scan} of the plan reads now. */
  public Optional<Relation> findScannedTable(RelationIndex relations, PlanNode.TableScan scan) {
    String name = ((ScanSource.IcebergTable) scan.source()).name();
    return relations.findInput(name, requireNonNull(joinedTableIds.get(name)));
  }

  /** Returns false for a table that only an earlier query of a replaced sink has joined. */
  public boolean scansTable(String qualifiedName) {
    return spec.plan().listAllTableScans().stream()
        .anyMatch(scan ->
            scan.source() instanceof ScanSource.IcebergTable table
                && table.name().equals(qualifiedName));
  }

  public boolean isTableSink() {
    return sinkName != null && spec.topic() == null;
  }

  /** Returns the tables that have the job's id. The target of a sink is an ordinary table. */
  public List<String> listMaintainedTableIds() {
    return sinkName == null ? List.of(tableId, errorTableId) : List.of(errorTableId);
  }

  /** Returns the ids of the relations that it reads or writes. */
  public Set<String> listUsedTableIds() {
    Set<String> ids = new HashSet<>(joinedTableIds.values());
    dependencies.forEach(dependency -> ids.add(dependency.relationId()));
    ids.add(tableId);
    ids.add(errorTableId);
    return ids;
  }

  /** Returns the step that replaces wrong rows and state. */
  public String describeRebuild() {
    return sinkName == null
        ? "create a second view and SWAP them"
        : "drop the sink, remove its rows and create it again";
  }

  public boolean isRunning() {
    return status == Status.RUNNING;
  }

  public StreamOutput withStatus(Status newStatus, @Nullable String newError) {
    return new StreamOutput(
        spec,
        sinkName,
        tableId,
        errorTableId,
        joinedTableIds,
        dependencies,
        functions,
        ownerName,
        sql,
        createdMillis,
        newStatus,
        newError);
  }

  public StreamOutput withSpec(OutputSpec newSpec) {
    return new StreamOutput(
        newSpec,
        sinkName,
        tableId,
        errorTableId,
        joinedTableIds,
        dependencies,
        functions,
        ownerName,
        sql,
        createdMillis,
        status,
        error);
  }

  /** The new owner takes the dependencies that {@code isDirect} accepts. */
  public StreamOutput withOwnerName(String newOwnerName, Predicate<Dependency> isDirect) {
    List<Dependency> newDependencies =
        dependencies.stream()
            .map(dependency ->
                isDirect.test(dependency) ? dependency.withOwnerName(newOwnerName) : dependency)
            .toList();
    return new StreamOutput(
        spec,
        sinkName,
        tableId,
        errorTableId,
        joinedTableIds,
        newDependencies,
        functions,
        newOwnerName,
        sql,
        createdMillis,
        status,
        error);
  }

  /**
   * Returns whether the query, or a plain view or function within it, calls {@code current_user}.
   */
  public boolean usesCurrentUser() {
    return streamSqlTexts().anyMatch(SqlParser::usesCurrentUser);
  }

  /** Returns the statement, and the definitions of the plain views and functions within it. */
  public Stream<String> streamSqlTexts() {
    return Streams.concat(
        Stream.of(sql),
        functions.stream().map(function -> function.definition().body()),
        dependencies.stream().flatMap(dependency -> Stream.ofNullable(dependency.viewSql())));
  }

  public StreamOutput withSinkName(QualifiedName name) {
    return new StreamOutput(
        spec,
        name,
        tableId,
        errorTableId,
        joinedTableIds,
        dependencies,
        functions,
        ownerName,
        sql,
        createdMillis,
        status,
        error);
  }
}
