package io.crossdock.metastore.catalog;

import static java.util.Objects.requireNonNullElse;

import io.crossdock.metadata.Keyspace;
import io.crossdock.sql.ParsedQuery;
import io.crossdock.sql.QualifiedName;
import java.util.Comparator;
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
 * @param functions the user functions that the text calls without a schema; null before format 5,
 *     when each use searches the view's path
 */
public record ViewBinding(
    @Nullable String timeZone,
    List<ParsedQuery.Operation> operations,
    List<Input> inputs,
    boolean recordsVersions,
    List<String> inputIds,
    @Nullable List<QualifiedName> functions) {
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

  /** The part of a binding that decides which rows the text of a view returns. */
  public record Signature(
      String timeZone,
      List<ParsedQuery.Operation> operations,
      List<QualifiedName> inputNames,
      @Nullable List<QualifiedName> functions) {
    /** Unbound functions match any. */
    public boolean matchesSignature(Signature other) {
      return timeZone.equals(other.timeZone)
          && operations.equals(other.operations)
          && inputNames.equals(other.inputNames)
          && (functions == null || other.functions == null || functions.equals(other.functions));
    }
  }

  public Signature buildSignature(String readerTimeZone) {
    return new Signature(
        requireNonNullElse(timeZone, readerTimeZone),
        operations,
        inputs.stream()
            .map(Input::qualifyName)
            .distinct()
            .sorted(Comparator.comparing(QualifiedName::toString))
            .toList(),
        functions);
  }

  public ViewBinding withTimeZone(@Nullable String newTimeZone) {
    return new ViewBinding(newTimeZone, operations, inputs, recordsVersions, inputIds, functions);
  }

  public ViewBinding withFunctions(List<QualifiedName> newFunctions) {
    return new ViewBinding(timeZone, operations, inputs, recordsVersions, inputIds, newFunctions);
  }
}
