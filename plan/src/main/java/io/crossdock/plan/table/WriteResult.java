package io.crossdock.plan.table;

import java.util.List;

/**
 * The uncommitted result of a task or job that writes a table.
 *
 * @param replacedFiles the data files that the commit removes
 * @param changedRowCount the count of the command tag
 */
public record WriteResult(
    List<WrittenFile> files, List<String> replacedFiles, long changedRowCount) {

  public static WriteResult combineResults(List<WriteResult> results) {
    return new WriteResult(
        results.stream().flatMap(result -> result.files().stream()).toList(),
        results.stream().flatMap(result -> result.replacedFiles().stream()).toList(),
        results.stream().mapToLong(WriteResult::changedRowCount).sum());
  }
}
