package io.crossdock.plan.table;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The uncommitted result of a task or job that writes a table.
 *
 * @param replacedFiles the data files that the commit removes
 * @param deletionVectors each includes the rows of the vector that the job has read
 * @param changedRowCount the count of the command tag
 */
public record WriteResult(
    List<WrittenFile> files,
    List<String> replacedFiles,
    List<WrittenDeletionVector> deletionVectors,
    long changedRowCount) {
  /** Creates a result without deletion vectors. */
  public WriteResult(List<WrittenFile> files, List<String> replacedFiles, long changedRowCount) {
    this(files, replacedFiles, List.of(), changedRowCount);
  }

  public static WriteResult combineResults(List<WriteResult> results) {
    return new WriteResult(
        mergeSketches(results.stream().flatMap(result -> result.files().stream()).toList()),
        results.stream().flatMap(result -> result.replacedFiles().stream()).toList(),
        results.stream().flatMap(result -> result.deletionVectors().stream()).toList(),
        results.stream().mapToLong(WriteResult::changedRowCount).sum());
  }

  /**
   * A commit needs only the union of the distinct sketches, which are most of a file's metrics. The
   * first file gets it, and the others get none.
   */
  private static List<WrittenFile> mergeSketches(List<WrittenFile> files) {
    Map<Integer, DistinctSketch> sketches = new HashMap<>();
    files.stream()
        .flatMap(file -> file.columns().stream())
        .forEach(column ->
            sketches
                .computeIfAbsent(column.fieldId(), _ -> new DistinctSketch())
                .mergeRegisters(column.distinctSketch()));
    byte[] noRegisters = new byte[0];
    List<WrittenFile> merged = new ArrayList<>();
    for (WrittenFile file : files) {
      List<WrittenFile.ColumnMetrics> columns = new ArrayList<>(file.columns().size());
      for (WrittenFile.ColumnMetrics column : file.columns()) {
        DistinctSketch sketch = sketches.remove(column.fieldId());
        columns.add(column.withSketch(sketch == null ? noRegisters : sketch.getRegisters()));
      }
      merged.add(file.withColumns(columns));
    }
    return merged;
  }
}
