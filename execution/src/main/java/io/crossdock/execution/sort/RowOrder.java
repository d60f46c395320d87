package io.crossdock.execution.sort;

import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.plan.Column;
import io.crossdock.plan.SortKey;
import io.crossdock.vector.RowBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A total order of rows: the sort keys, then all other columns. The sorted sequence therefore does
 * not depend on the input order, and a rerun returns the same rows.
 */
record RowOrder(SortTerm[] terms) {

  /** Without {@code breaksTies}, the order has only the keys and is not total. */
  static RowOrder of(List<Column> columns, List<SortKey> keys, boolean breaksTies) {
    Map<Integer, SortTerm> terms = new LinkedHashMap<>();
    for (SortKey key : keys) {
      int index = ColumnLayout.getIndex(columns, key.column());
      terms.putIfAbsent(index, new SortTerm(index, key.isAscending(), key.nullsFirst(), false));
    }
    List<SortTerm> keyTerms = List.copyOf(terms.values());
    List<SortTerm> allTerms = new ArrayList<>(keyTerms);
    if (breaksTies) {
      // Any total order breaks ties, and that of the bytes needs no parsing.
      List<SortTerm> otherTerms =
          IntStream.range(0, columns.size())
              .filter(i -> !terms.containsKey(i))
              .mapToObj(i -> new SortTerm(i, true, false, columns.get(i).type().isJson()))
              .toList();
      // Equal values of the last key, such as -0 and 0, then sort as in an ordered-set aggregate.
      allTerms.addAll(createBitwiseTerms(columns, keyTerms.reversed()));
      allTerms.addAll(otherTerms);
      allTerms.addAll(createBitwiseTerms(columns, otherTerms));
    }
    return new RowOrder(allTerms.toArray(SortTerm[]::new));
  }

  private static List<SortTerm> createBitwiseTerms(List<Column> columns, List<SortTerm> terms) {
    return terms.stream()
        .filter(term -> !columns.get(term.columnIndex()).hasExactEquality())
        .map(term -> new SortTerm(term.columnIndex(), term.isAscending(), false, true))
        .toList();
  }

  /** Compares two rows that are known to be equal in the terms before {@code firstTerm}. */
  int compareRows(RowBatch left, int leftRow, RowBatch right, int rightRow, int firstTerm) {
    for (int i = firstTerm; i < terms.length; i++) {
      int column = terms[i].columnIndex();
      int order =
          terms[i].compareRows(left.getColumn(column), leftRow, right.getColumn(column), rightRow);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }

  /** Returns a word that orders two rows unless their words are equal. */
  long computePrefix(RowBatch batch, int row) {
    return terms.length == 0
        ? 0
        : terms[0].computePrefix(batch.getColumn(terms[0].columnIndex()), row);
  }

  /** Writes the result of {@link #computePrefix} for each row of {@code batch}. */
  void computePrefixes(RowBatch batch, long[] prefixes) {
    if (terms.length == 0) {
      Arrays.fill(prefixes, 0, batch.rowCount(), 0);
    } else {
      terms[0].computePrefixes(batch.getColumn(terms[0].columnIndex()), batch.rowCount(), prefixes);
    }
  }
}
