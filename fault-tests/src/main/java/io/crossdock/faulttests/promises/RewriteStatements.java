package io.crossdock.faulttests.promises;

/**
 * UPDATE, DELETE, MERGE and REPLACE WHERE on the table of {@link StreamOutput#REWRITTEN_INGEST},
 * beside its sink and its compaction. Each gives the rows with partition index -1 a new write id,
 * so those rows are checked as a register, and the other rows as the output of a sink. The table
 * has deletion vectors; that of {@link IsolationStatements} is copy-on-write.
 */
final class RewriteStatements {
  static final String READ_QUERY =
      "SELECT write_id, count(*), sum(sequence_number) FROM $rewritten WHERE partition_index = -1 GROUP BY 1";

  private static final int FORM_COUNT = 4;

  private RewriteStatements() {}

  static String formatInsert(long writeId) {
    return "INSERT INTO $rewritten " + formatRowSource(writeId);
  }

  static String formatRewrite(long writeId, long iteration) {
    return switch ((int) (iteration % FORM_COUNT)) {
      // Also replaces files that the sink has written, and that its compaction is reading.
      case 0 ->
          "UPDATE $rewritten SET write_id = %d WHERE partition_index = -1 OR (write_id = 0 AND sequence_number %% 100 = 0)"
              .formatted(writeId);
      case 1 ->
          "INSERT INTO $rewritten REPLACE WHERE partition_index = -1 " + formatRowSource(writeId);
      case 2 ->
          """
          MERGE INTO $rewritten t USING (%s) s (partition_index, id, hub_id, write_id)
          ON t.partition_index = s.partition_index AND t.sequence_number = s.id
          WHEN MATCHED THEN UPDATE SET write_id = s.write_id\
          """
              .formatted(formatRowSource(writeId));
      default ->
          "BEGIN; DELETE FROM $rewritten WHERE partition_index = -1; %s; COMMIT"
              .formatted(formatInsert(writeId));
    };
  }

  private static String formatRowSource(long writeId) {
    return "SELECT -1, id, 0, %d FROM generate_series(1, %d) g(id)"
        .formatted(writeId, BatchStatements.WRITE_ROW_COUNT);
  }
}
