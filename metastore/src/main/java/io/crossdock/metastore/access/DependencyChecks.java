package io.crossdock.metastore.access;

import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.StoredFunction;
import io.crossdock.metastore.catalog.ViewBinding;
import io.crossdock.metastore.stream.Dependency;
import io.crossdock.metastore.stream.OutputFailedException;
import io.crossdock.metastore.stream.RelationIndex;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement.Privilege;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Applies the privileges and definitions of relations to the views and sinks that use them. */
public final class DependencyChecks {
  private DependencyChecks() {}

  /**
   * Throws 42501 unless the role may select the source and the joined tables behind {@code
   * errorTable}. Its payloads are whole events, and its reasons can quote joined rows.
   */
  public static void checkErrorTableInputs(
      AccessControl access, MetadataView view, Relation errorTable) {
    // Listing a transaction's relations would conflict with every checkpoint. An error table that
    // is not in the snapshot has no rows yet.
    MetadataSnapshot snapshot =
        view instanceof MetadataTransaction transaction
            ? transaction.getSnapshot()
            : (MetadataSnapshot) view;
    try {
      // Under REPEATABLE READ, the error table outlives its output, whose inputs are then unknown.
      RelationIndex relations = new RelationIndex(snapshot);
      snapshot.list(StreamCatalog.OUTPUTS).values().stream()
          .filter(output -> output.errorTableId().equals(errorTable.id()))
          .findFirst()
          .ifPresentOrElse(
              output -> checkInputsSelectable(access, snapshot, relations, output),
              () ->
                  relations
                      .findById(errorTable.id())
                      .ifPresent(_ -> access.checkSuperuser("read the input of a dropped stream")));
    } catch (QueryException e) {
      throw new QueryException(
          e.getSqlState(),
          "%s, because error table \"%s\" contains its values"
              .formatted(e.getMessage(), errorTable.name()),
          e);
    }
  }

  /**
   * Throws 2BP01 if a running output has planned {@code view} with another meaning than {@code
   * replacement}, and the user can pause it. The output of another role must not block the owner of
   * the view, so it fails instead.
   */
  public static void checkViewReplaceable(
      AccessControl access,
      MetadataView metadata,
      Relation view,
      Relation replacement,
      ViewBinding binding) {
    RelationIndex relations = RelationIndex.of(metadata);
    checkReplaceable(
        access,
        metadata,
        "view \"%s\"".formatted(view.name()),
        output ->
            output.dependencies().stream()
                .anyMatch(dependency ->
                    dependency.viewSql() != null
                        && isSameRelation(relations.findRelation(dependency), view)
                        && !PlannedViews.isEquivalent(
                            metadata, relations, output, dependency, replacement, binding)));
  }

  private static boolean isSameRelation(Optional<Relation> found, Relation relation) {
    return found.map(Relation::id).filter(relation.id()::equals).isPresent();
  }

  /** Like {@link #checkViewReplaceable}, for the new definition {@code replacement}. */
  public static void checkFunctionReplaceable(
      AccessControl access, MetadataView metadata, StoredFunction replacement) {
    checkReplaceable(
        access,
        metadata,
        "function \"%s\"".formatted(replacement.name()),
        output -> output.functions().stream().anyMatch(replacement::redefinesFunction));
  }

  private static void checkReplaceable(
      AccessControl access,
      MetadataView metadata,
      String description,
      Predicate<StreamOutput> isAffected) {
    for (StreamOutput output : metadata.list(StreamCatalog.OUTPUTS).values()) {
      if (output.isRunning() && access.canActAs(output.ownerName()) && isAffected.test(output)) {
        throw new QueryException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot replace %s because the running stream %s depends on its definition"
                .formatted(description, StreamCatalog.getOutputName(metadata, output)));
      }
    }
  }

  /** Returns the materialized views and sinks that read or write {@code relation}. */
  public static List<QualifiedName> listDependentOutputs(MetadataView metadata, Relation relation) {
    RelationIndex relations = RelationIndex.of(metadata);
    return metadata.list(StreamCatalog.OUTPUTS).values().stream()
        .filter(output ->
            output.scansTable(relation.getQualifiedName())
                || output.dependencies().stream()
                    .anyMatch(dependency ->
                        isSameRelation(
                            findInput(metadata, relations, output, dependency), relation)))
        .map(output -> StreamCatalog.getOutputName(metadata, output))
        .toList();
  }

  /** Throws {@link OutputFailedException} if an output has lost a relation or a privilege. */
  public static void checkOutputs(MetadataSnapshot snapshot, List<StreamOutput> outputs) {
    RelationIndex relations = new RelationIndex(snapshot);
    for (StreamOutput output : outputs) {
      try {
        PlannedFunctions.checkDefinitions(snapshot, output);
        PlannedFunctions.checkUsage(
            new AccessControl(snapshot, output.ownerName()), output, output.sql());
        output
            .dependencies()
            .forEach(dependency -> checkDependency(snapshot, relations, output, dependency));
      } catch (QueryException e) {
        throw new OutputFailedException(output.getId(), e.getMessage());
      }
    }
  }

  /**
   * Returns {@code output} with the owner {@code ownerName}, or throws 42501 if that role lacks a
   * privilege on a relation that the query names. A plain view keeps its own owner's privileges.
   * The error is redacted unless that role can select the joined tables.
   */
  public static StreamOutput changeOwner(
      MetadataTransaction transaction, StreamOutput output, String ownerName) {
    RelationIndex committed = new RelationIndex(transaction.getSnapshot());
    Set<String> viewInputIds = listInputsOfOwnViews(transaction, committed, output);
    StreamOutput changed =
        output.withOwnerName(
            ownerName,
            dependency ->
                Objects.requireNonNullElseGet(
                    dependency.isDirect(),
                    () ->
                        dependency.roleName().equals(output.ownerName())
                            && committed
                                .findRelation(dependency)
                                .filter(relation -> viewInputIds.contains(relation.id()))
                                .isEmpty()));
    RelationIndex relations = new RelationIndex(transaction);
    checkOwnerPrivileges(transaction, relations, changed);
    return changed.error() == null || canSelectJoinedTables(transaction, relations, changed)
        ? changed
        : changed.withStatus(
            changed.status(),
            "the view failed under its previous owner, with an error that can quote a hidden row of a joined table");
  }

  /**
   * Returns the ids of the relations that {@code output} reads through plain views of its owner.
   */
  private static Set<String> listInputsOfOwnViews(
      MetadataTransaction transaction, RelationIndex relations, StreamOutput output) {
    MetadataSnapshot snapshot = transaction.getSnapshot();
    return output.dependencies().stream()
        .flatMap(dependency -> relations.findRelation(dependency).stream())
        .filter(relation -> relation.ownerName().equals(output.ownerName()))
        .flatMap(relation -> snapshot.get(ViewBinding.KEYSPACE, relation.id()).stream())
        .flatMap(binding -> binding.inputs().stream())
        .flatMap(input ->
            Relations.findRelation(snapshot, input.schemaName(), input.writtenName().name())
                .stream())
        .map(Relation::id)
        .collect(Collectors.toSet());
  }

  private static void checkOwnerPrivileges(
      MetadataTransaction transaction, RelationIndex relations, StreamOutput output) {
    AccessControl access = new AccessControl(transaction, output.ownerName());
    try {
      PlannedFunctions.checkUsage(access, output, output.sql());
      for (Dependency dependency : output.dependencies()) {
        if (dependency.roleName().equals(output.ownerName())) {
          findInput(transaction, relations, output, dependency)
              .ifPresent(relation -> access.checkRelation(relation, dependency.privilege()));
        }
      }
    } catch (QueryException e) {
      throw new QueryException(
          e.getSqlState(),
          "%s of role \"%s\", which becomes the owner of the view"
              .formatted(e.getMessage(), output.ownerName()),
          e);
    }
  }

  /** Returns what the owner of an output may see of an error that can quote a joined row. */
  public static String redactDataError(MetadataSnapshot snapshot, String outputId, String error) {
    return snapshot.get(StreamCatalog.OUTPUTS, outputId).stream()
            .allMatch(
                output -> canSelectJoinedTables(snapshot, new RelationIndex(snapshot), output))
        ? error
        : "an expression failed on a joined row, which a view may hide; for the cause, run the query as the view's owner";
  }

  private static boolean canSelectJoinedTables(
      MetadataView view, RelationIndex relations, StreamOutput output) {
    try {
      checkJoinedTablesSelectable(new AccessControl(view, output.ownerName()), relations, output);
      return true;
    } catch (QueryException _) {
      return false;
    }
  }

  /** A dropped table fails the output only when a checkpoint needs it. */
  private static void checkDependency(
      MetadataSnapshot snapshot,
      RelationIndex relations,
      StreamOutput output,
      Dependency dependency) {
    Optional<Relation> relation = findInput(snapshot, relations, output, dependency);
    String viewSql = dependency.viewSql();
    if (viewSql != null) {
      PlannedViews.checkView(snapshot, relations, output, dependency);
      PlannedFunctions.checkUsage(
          new AccessControl(snapshot, relation.orElseThrow().ownerName()), output, viewSql);
    }
    relation.ifPresent(found ->
        new AccessControl(snapshot, dependency.roleName())
            .checkRelation(found, dependency.privilege()));
  }

  /** An output follows a view whose changes it reads through every change of its name. */
  static Optional<Relation> findInput(
      MetadataView metadata, RelationIndex relations, StreamOutput output, Dependency dependency) {
    return dependency.kind() == Relation.Kind.MATERIALIZED_VIEW
            && listViewTableIds(metadata, output).contains(dependency.relationId())
        ? relations.findById(dependency.relationId())
        : relations.findRelation(dependency);
  }

  private static List<String> listViewTableIds(MetadataView metadata, StreamOutput output) {
    return output.spec().plan().listViewIds().stream()
        .map(viewId -> metadata.get(StreamCatalog.OUTPUTS, viewId).orElseThrow().tableId())
        .toList();
  }

  private static void checkInputsSelectable(
      AccessControl access,
      MetadataSnapshot snapshot,
      RelationIndex relations,
      StreamOutput output) {
    Stream.concat(output.spec().sourceIds().stream(), listViewTableIds(snapshot, output).stream())
        .flatMap(relationId -> relations.findById(relationId).stream())
        .forEach(input -> access.checkRelation(input, Privilege.SELECT));
    checkJoinedTablesSelectable(access, relations, output);
  }

  private static void checkJoinedTablesSelectable(
      AccessControl access, RelationIndex relations, StreamOutput output) {
    Consumer<Relation> check = relation -> access.checkRelation(relation, Privilege.SELECT);
    output
        .joinedTableIds()
        .forEach((name, relationId) -> {
          // An error table is only followed by id, to an older output, so the recursion ends.
          relations
              .findInput(name, relationId)
              .filter(table -> !table.isErrorTable())
              .ifPresent(check);
          relations
              .findById(relationId)
              .ifPresentOrElse(
                  check, () -> checkDroppedInput(access, relations, output, name, relationId));
        });
  }

  /**
   * A dropped table without a successor has no grants, so only the role that read it keeps access.
   */
  private static void checkDroppedInput(
      AccessControl access,
      RelationIndex relations,
      StreamOutput output,
      String name,
      String relationId) {
    if (relations.findInput(name, relationId).isEmpty()
        && output.dependencies().stream()
            .noneMatch(dependency ->
                dependency.relationId().equals(relationId)
                    && access.canActAs(dependency.roleName()))) {
      access.checkSuperuser("read the dropped table " + name);
    }
  }
}
