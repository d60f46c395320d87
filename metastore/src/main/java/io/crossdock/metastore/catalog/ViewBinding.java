package io.crossdock.metastore.catalog;

import static java.util.Objects.requireNonNullElse;

import io.crossdock.metadata.Keyspace;
import io.crossdock.sql.ParsedQuery;
import io.crossdock.sql.QualifiedName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the text of a view meant when the view was created. A view of the first release gets its
 * binding when a master starts and finds it valid. Until then it sees the current columns of its
 * relations.
 *
 * @param timeZone the zone of the view's literals; null for the reader's, because the first release
 *     did not store it
 * @param operations the column list of CREATE VIEW, if it has one
 * @param recordsVersions false for a binding of format 2, whose inputs omit those with a version
 * @param inputIds the ids of the relations that the inputs were at the creation; empty before
 *     format 4
 */
public record ViewBinding(
    @Nullable String timeZone,
    List<ParsedQuery.Operation> operations,
    List<Input> inputs,
    boolean recordsVersions,
    List<String> inputIds) {
  public ViewBinding {
    inputIds = requireNonNullElse(inputIds, List.of());
  }

  /** The bindings by the id of their view. */
  public static final Keyspace<ViewBinding> KEYSPACE =
      new Keyspace<>("view_bindings", ViewBinding.class);

  /**
   * A relation that the view's text calls {@code writtenName}, and the columns that it had.
   *
   * @param version the expression of AS OF, or {@code $snapshots} for the listing of the versions;
   *     null for the current version
   */
  public record Input(
      QualifiedName writtenName,
      String schemaName,
      List<String> columnNames,
      @Nullable String version) {
    public QualifiedName qualifyName() {
      return new QualifiedName(schemaName, writtenName.name());
    }
  }
}
