package io.crossdock.metastore.stream;

import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;

/**
 * Marks an output whose plan or state, from an earlier release, gives other rows than its query.
 * Unlike the output's error, it outlasts PAUSE JOB, an erasure and a restore.
 */
public record PlanDefect(String description) {
  /** By output id. */
  public static final Keyspace<PlanDefect> KEYSPACE =
      new Keyspace<>("stream_plan_defects", PlanDefect.class);

  /** Records the defect, and returns the failed output, which keeps its rows, state and offsets. */
  public static StreamOutput failOutput(
      MetadataTransaction transaction, StreamOutput output, String description) {
    transaction.remove(StreamCatalog.FAILED_JOINS, output.getId());
    transaction.put(KEYSPACE, output.getId(), new PlanDefect(description));
    return output.withStatus(StreamOutput.Status.FAILED, description);
  }

  /** Throws 55000 if {@code output} has a defect. */
  public static void checkAbsent(MetadataTransaction transaction, StreamOutput output) {
    transaction
        .get(KEYSPACE, output.getId())
        .ifPresent(defect -> {
          throw new QueryException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "cannot resume %1$s: %2$s. RESUME JOB %1$s FORCE accepts wrong rows"
                  .formatted(
                      StreamCatalog.getOutputName(transaction, output), defect.description()));
        });
  }

  public static void removeDefect(MetadataTransaction transaction, String outputId) {
    if (transaction.get(KEYSPACE, outputId).isPresent()) {
      transaction.remove(KEYSPACE, outputId);
    }
  }
}
