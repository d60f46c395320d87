package io.crossdock.metastore.transaction;

import io.crossdock.catalog.TableStore;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.sql.QualifiedName;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The relations that the statements of one transaction resolved. Not thread-safe. */
public final class TransactionReads {
  /**
   * The first resolution of a relation or a name.
   *
   * @param committed the relation's committed entry at that time; null if it had none
   */
  private record Read(String relationId, @Nullable Relation committed, int statementIndex) {}

  private final TableStore tableStore;
  private final Map<String, Read> readsById = new HashMap<>();
  private final Map<QualifiedName, Read> readsByName = new HashMap<>();
  private final Map<String, Relation> committedByLocation = new HashMap<>();
  private final Set<Relation> statementRelations = new HashSet<>();
  private final Set<String> queriedIds = new HashSet<>();
  private final Set<String> accessedIds = new HashSet<>();
  private final Set<QualifiedName> accessedNames = new HashSet<>();
  private int statementIndex;

  TransactionReads(TableStore tableStore) {
    this.tableStore = tableStore;
  }

  /** Records that the current statement resolved {@code relation} in a view of {@code snapshot}. */
  void addRead(Relation relation, MetadataSnapshot snapshot) {
    Read read =
        new Read(relation.id(), findCommitted(snapshot, relation).orElse(null), statementIndex);
    Relation firstVersion = readsById.computeIfAbsent(relation.id(), _ -> read).committed();
    readsByName.putIfAbsent(getName(relation), read);
    statementRelations.add(relation);
    String location = relation.metadataLocation();
    if (firstVersion != null && location != null) {
      findCommitted(snapshot, firstVersion)
          .ifPresent(committed -> committedByLocation.putIfAbsent(location, committed));
    }
  }

  /**
   * Returns the committed entry on which the resolved table version at {@code location} is based.
   */
  public Optional<Relation> findCommittedBase(String location) {
    return Optional.ofNullable(committedByLocation.get(location));
  }

  /** Lets the current statement, which has used no row yet, start again on a later snapshot. */
  public void discardStatementReads() {
    readsById.values().removeIf(read -> read.statementIndex() == statementIndex);
    readsByName.values().removeIf(read -> read.statementIndex() == statementIndex);
  }

  /**
   * Ends the current statement.
   *
   * @param accessesRows false if the statement used only the metadata of its relations
   * @param changedTableId the target of a row change
   */
  void finishStatement(boolean accessesRows, @Nullable String changedTableId) {
    for (Relation relation : statementRelations) {
      if (!relation.id().equals(changedTableId)) {
        queriedIds.add(relation.id());
      }
      if (accessesRows) {
        accessedIds.add(relation.id());
        accessedNames.add(getName(relation));
      }
    }
    statementRelations.clear();
    statementIndex++;
  }

  /**
   * Returns whether a finished statement, other than a row change of {@code table}, resolved it.
   */
  public boolean hasQueried(Relation table) {
    return queriedIds.contains(table.id());
  }

  /** Returns whether a finished query or table write resolved {@code table} or its name. */
  public boolean hasAccessedRows(Relation table) {
    return accessedIds.contains(table.id()) || accessedNames.contains(getName(table));
  }

  /**
   * Returns the check for a table whose data the current statement discards. It throws 40001 if an
   * earlier statement, or with {@code includesCurrentStatement} this one, resolved the table or its
   * name, and the committed state in the snapshot is no longer what that statement saw.
   */
  BiConsumer<MetadataSnapshot, Relation> buildDiscardCheck(boolean includesCurrentStatement) {
    int endIndex = includesCurrentStatement ? statementIndex + 1 : statementIndex;
    return (snapshot, table) -> {
      if (table.metadataLocation() != null
          && hasChanged(snapshot, table, read -> read.statementIndex() < endIndex)) {
        throw new QueryException(
            SqlState.SERIALIZATION_FAILURE,
            "could not serialize access: table \"%s\" has changed since this transaction read it"
                .formatted(table.name()));
      }
    };
  }

  private boolean hasChanged(
      MetadataSnapshot snapshot, Relation table, Predicate<Read> isIncluded) {
    Optional<Read> read = Optional.ofNullable(readsById.get(table.id())).filter(isIncluded);
    Optional<Relation> readVersion = read.map(Read::committed);
    // The transaction can have renamed the table since the read.
    Relation current = findCommitted(snapshot, readVersion.orElse(table)).orElse(null);
    if (current == null) {
      return readVersion.isPresent();
    }
    Read nameRead = readsByName.get(getName(current));
    if (nameRead != null
        && isIncluded.test(nameRead)
        && !nameRead.relationId().equals(table.id())) {
      return true;
    }
    return read.isPresent()
        && !tableStore.hasSameContent(
            readVersion.map(Relation::metadataLocation).orElse(null), current.metadataLocation());
  }

  private static Optional<Relation> findCommitted(MetadataSnapshot snapshot, Relation relation) {
    return Relations.findRelation(snapshot, relation.schemaName(), relation.name())
        .filter(committed -> committed.id().equals(relation.id()));
  }

  private static QualifiedName getName(Relation relation) {
    return new QualifiedName(relation.schemaName(), relation.name());
  }
}
