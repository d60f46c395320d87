package io.crossdock.bench.stream;

import io.crossdock.bench.query.SqlClient;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Reads {@code system.checkpoints}, which keeps only recent rows, in increments. */
public final class CheckpointSampler {
  /** One row of {@code system.checkpoints}. */
  public record Sample(
      String id,
      boolean isCompleted,
      double durationSeconds,
      double alignmentSeconds,
      long maxBufferedBytes) {}

  private final Set<String> seenIds = new HashSet<>();

  /** Returns the checkpoints that have ended since the previous call. */
  public List<Sample> readNewCheckpoints(SqlClient client) throws SQLException {
    return client
        .mapRows(
            "SELECT * FROM system.checkpoints ORDER BY checkpoint_id",
            row ->
                new Sample(
                    row.getString("job_id") + "/" + row.getLong("checkpoint_id"),
                    row.getString("state").equals("completed"),
                    row.getDouble("duration_ms") / 1e3,
                    row.getDouble("alignment_ms") / 1e3,
                    row.getLong("max_buffered_bytes")))
        .stream()
        .filter(sample -> seenIds.add(sample.id()))
        .toList();
  }
}
