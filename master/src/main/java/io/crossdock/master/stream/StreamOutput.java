package io.crossdock.master.stream;

import static java.util.Objects.requireNonNullElse;

import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.sql.QualifiedName;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stored definition of a materialized view or sink.
 *
 * @param sinkName null for a view, which has the name of its table
 * @param joinedTableIds the relation id of each joined table, by its name in the plan. It includes
 *     those of the earlier queries of a replaced sink
 * @param dependencies empty for an output of the first release, until {@link OutputUpgrade}
 *     converts it
 * @param error the cause of the status FAILED
 */
public record StreamOutput(
    OutputSpec spec,
    @Nullable QualifiedName sinkName,
    String tableId,
    String errorTableId,
    Map<String, String> joinedTableIds,
    List<Dependency> dependencies,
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
  }

  String getId() {
    return spec.outputId();
  }

  boolean isRunning() {
    return status == Status.RUNNING;
  }

  StreamOutput withStatus(Status newStatus, @Nullable String newError) {
    return new StreamOutput(
        spec,
        sinkName,
        tableId,
        errorTableId,
        joinedTableIds,
        dependencies,
        ownerName,
        sql,
        createdMillis,
        newStatus,
        newError);
  }

  StreamOutput withSpec(OutputSpec newSpec) {
    return new StreamOutput(
        newSpec,
        sinkName,
        tableId,
        errorTableId,
        joinedTableIds,
        dependencies,
        ownerName,
        sql,
        createdMillis,
        status,
        error);
  }

  /** The new owner needs each privilege that the previous one needed. */
  StreamOutput withOwnerName(String newOwnerName) {
    List<Dependency> newDependencies =
        dependencies.stream()
            .map(dependency ->
                dependency.roleName().equals(ownerName)
                    ? dependency.withRoleName(newOwnerName)
                    : dependency)
            .toList();
    return new StreamOutput(
        spec,
        sinkName,
        tableId,
        errorTableId,
        joinedTableIds,
        newDependencies,
        newOwnerName,
        sql,
        createdMillis,
        status,
        error);
  }

  StreamOutput withSinkName(QualifiedName name) {
    return new StreamOutput(
        spec,
        name,
        tableId,
        errorTableId,
        joinedTableIds,
        dependencies,
        ownerName,
        sql,
        createdMillis,
        status,
        error);
  }
}
