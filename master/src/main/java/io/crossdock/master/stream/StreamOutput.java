package io.crossdock.master.stream;

import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.sql.QualifiedName;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stored definition of a materialized view or sink.
 *
 * @param sinkName null for a view, which has the name of its table
 * @param joinedTableIds the relation id of each joined table, by its name in the plan
 * @param error the cause of the status FAILED
 */
public record StreamOutput(
    OutputSpec spec,
    @Nullable QualifiedName sinkName,
    String tableId,
    String errorTableId,
    Map<String, String> joinedTableIds,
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
        ownerName,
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
        ownerName,
        sql,
        createdMillis,
        status,
        error);
  }
}
