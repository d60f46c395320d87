package io.crossdock.metastore.catalog;

import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataView;
import io.crossdock.plan.table.TableColumn;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The texts of COMMENT for one relation or schema, under the same key as its {@link Grants}.
 *
 * @param columnDescriptions by {@link #buildColumnKey}
 */
public record Comments(@Nullable String description, Map<String, String> columnDescriptions) {
  public static final Keyspace<Comments> KEYSPACE = new Keyspace<>("comments", Comments.class);

  private static final Comments NONE = new Comments(null, Map.of());

  public static Comments getComments(MetadataView view, String key) {
    return view.get(KEYSPACE, key).orElse(NONE);
  }

  /** A field id survives a rename and is never reused. Views and sources have none. */
  public static String buildColumnKey(Relation relation, TableColumn column) {
    return relation.metadataLocation() == null ? column.name() : Integer.toString(column.fieldId());
  }

  /**
   * A null {@code columnKey} means the object itself, and a null {@code text} removes the comment.
   */
  public Comments withText(@Nullable String columnKey, @Nullable String text) {
    if (columnKey == null) {
      return new Comments(text, columnDescriptions);
    }
    Map<String, String> descriptions = new HashMap<>(columnDescriptions);
    descriptions.compute(columnKey, (_, _) -> text);
    return new Comments(description, Map.copyOf(descriptions));
  }

  public void storeAs(MetadataTransaction transaction, String key) {
    if (equals(NONE)) {
      transaction.remove(KEYSPACE, key);
    } else {
      transaction.put(KEYSPACE, key, this);
    }
  }
}
