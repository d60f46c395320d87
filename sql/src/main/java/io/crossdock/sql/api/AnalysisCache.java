package io.crossdock.sql.api;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.crossdock.sql.ParsedQuery;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Relation;
import io.crossdock.sql.RelationResolver;
import io.crossdock.sql.validation.AnalyzedQuery;
import io.crossdock.sql.validation.QueryAnalyzer;
import io.crossdock.storage.Counter;
import java.util.Map;
import java.util.Optional;

/**
 * The resolved algebra of the short queries that one session repeats. It has no types and no
 * parameter values, and depends on no setting. Each use resolves its relations again, which checks
 * the privileges, and requires the same versions and columns. Not thread-safe.
 */
public final class AnalysisCache {
  static final int MAX_SQL_LENGTH = 2000;
  private static final int MAX_ENTRY_COUNT = 16;
  private static final Counter HIT_COUNT = Counter.forName("analysis_cache_hit_count");

  private record Entry(AnalyzedQuery query, Map<QualifiedName, Relation> inputs) {}

  /** A query that has run only once has an empty value, so ad-hoc queries retain nothing. */
  private final Cache<String, Optional<Entry>> entries =
      Caffeine.newBuilder()
          .maximumSize(MAX_ENTRY_COUNT)
          .softValues()
          .executor(Runnable::run)
          .build();

  AnalyzedQuery analyzeQuery(String sql, QueryAnalyzer analyzer, RelationResolver resolver) {
    Optional<Entry> cached = entries.getIfPresent(sql);
    if (cached != null
        && cached.isPresent()
        && cached.get().inputs().entrySet().stream()
            .allMatch(input ->
                resolver.findRelation(input.getKey()).equals(Optional.of(input.getValue())))) {
      HIT_COUNT.add(1);
      return cached.get().query();
    }
    AnalyzedQuery query = analyzer.analyzeQuery(new ParsedQuery(sql));
    entries.put(
        sql,
        cached == null
            ? Optional.empty()
            : analyzer.findOnlyInputs().map(inputs -> new Entry(query, inputs)));
    return query;
  }
}
