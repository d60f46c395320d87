package io.crossdock.plan;

/** One term of an {@code ORDER BY}. */
public record SortKey(Column column, boolean isAscending, boolean nullsFirst) {
  public static SortKey ofAscending(Column column) {
    return new SortKey(column, true, false);
  }
}
