package io.crossdock.sql.parser;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.crossdock.sql.QualifiedName;
import io.crossdock.vector.QueryException;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.SqlWithItem;

/**
 * Orders the items of WITH RECURSIVE, which can refer to later items. Calcite shows an item only
 * those before it.
 */
final class WithItemSorter {
  private final SetMultimap<SqlWithItem, QualifiedName> references = HashMultimap.create();

  void addReferences(SqlWithItem item, Set<QualifiedName> names) {
    references.putAll(item, names);
  }

  /** Moves each item of one clause after the items that it refers to. */
  void sortItems(List<SqlWithItem> items) {
    Set<SqlWithItem> visitedItems = new HashSet<>();
    Set<SqlWithItem> sortedItems = new LinkedHashSet<>();
    items.forEach(item -> visitItem(item, items, visitedItems, sortedItems));
    items.clear();
    items.addAll(sortedItems);
  }

  private void visitItem(
      SqlWithItem item,
      List<SqlWithItem> items,
      Set<SqlWithItem> visitedItems,
      Set<SqlWithItem> sortedItems) {
    if (sortedItems.contains(item)) {
      return;
    } else if (!visitedItems.add(item)) {
      throw QueryException.createUnsupported("mutual recursion between WITH items");
    }
    for (SqlWithItem other : items) {
      if (!other.equals(item)
          && references.containsEntry(item, new QualifiedName(null, other.name.getSimple()))) {
        visitItem(other, items, visitedItems, sortedItems);
      }
    }
    sortedItems.add(item);
  }
}
