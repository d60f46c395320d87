package io.crossdock.scheduler.derived;

import io.crossdock.parquet.pruning.StatisticsFilter;
import io.crossdock.plan.Split;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.SplitHint;
import io.crossdock.protocol.derived.DerivedMessage;
import io.crossdock.protocol.derived.DerivedMessage.FileMatches;
import io.crossdock.rpc.Lane;
import io.crossdock.scheduler.derived.EntryInventory.HeldEntry;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.VectorHasher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Reduces the splits of a lookup to the rows that the workers' key indexes return. */
final class IndexSearch {
  /** The files of a worker that replies later are scanned. */
  private static final Duration TIMEOUT = Duration.ofMillis(250);

  private static final FileMatches NO_MATCHES =
      new FileMatches(new SplitHint.CandidateRows(List.of()), List.of());

  private IndexSearch() {}

  /** Blocks for one round trip to the holders of {@code indexes}. */
  static List<Split> selectSplits(
      List<Split> splits, List<HeldEntry> indexes, StatisticsFilter.EqualityConstraint lookup) {
    Map<String, FileMatches> matchesByPath = searchIndexes(indexes, lookup);
    List<Split> selected = new ArrayList<>();
    for (Split split : splits) {
      FileSplit file = ((Split.File) split).file();
      FileMatches matches = matchesByPath.get(file.path());
      if (matches == null) {
        selected.add(split);
      } else if (matches.rowGroupOffsets().stream()
          .anyMatch(offset -> offset >= file.startOffset() && offset < file.endOffset())) {
        long rowCount =
            (long) matches.rows().granules().size() * SplitHint.CandidateRows.GRANULE_ROW_COUNT;
        selected.add(
            new Split.File(file.withHint(matches.rows(), Math.min(rowCount, file.rowCount()))));
      }
    }
    return selected;
  }

  private static Map<String, FileMatches> searchIndexes(
      List<HeldEntry> indexes, StatisticsFilter.EqualityConstraint lookup) {
    long[] hashes =
        lookup.values().stream()
            .mapToLong(value ->
                VectorHasher.hashRow(
                    List.of(ConstantVector.of(lookup.column().type(), value, 1)), 0))
            .toArray();
    Map<String, FileMatches> matchesByPath = new ConcurrentHashMap<>();
    List<CompletableFuture<?>> replies = new ArrayList<>();
    indexes.stream()
        .collect(
            Collectors.groupingBy(
                HeldEntry::holder,
                Collectors.toMap(
                    held -> held.entry().id(), held -> held.entry().spec().source().path())))
        .forEach((holder, pathsById) ->
            replies.add(
                holder
                    .request(
                        Lane.SHORT_QUERY,
                        new DerivedMessage.SearchIndexes(List.copyOf(pathsById.keySet()), hashes),
                        DerivedMessage.IndexMatches.class,
                        TIMEOUT)
                    .thenAccept(reply -> {
                      pathsById.keySet().removeAll(reply.message().failedIds());
                      pathsById.forEach((id, path) ->
                          matchesByPath.put(
                              path, reply.message().matchesById().getOrDefault(id, NO_MATCHES)));
                    })
                    .exceptionally(_ -> null)));
    replies.forEach(CompletableFuture::join);
    return matchesByPath;
  }
}
