package io.crossdock.metastore.access;

import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.ViewBinding;
import io.crossdock.metastore.stream.Dependency;
import io.crossdock.metastore.stream.RelationIndex;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.sql.Statement.Privilege;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Compares the plain views that the plan of an output contains with those that have their names
 * now.
 */
public final class PlannedViews {
  private PlannedViews() {}

  /**
   * Returns the time zones in which outputs have planned a plain view with the text {@code sql}.
   */
  public static List<String> listTimeZones(MetadataView metadata, String sql) {
    RelationIndex relations = RelationIndex.of(metadata);
    return metadata.list(StreamCatalog.OUTPUTS).values().stream()
        .flatMap(output ->
            output.dependencies().stream()
                .filter(dependency -> sql.equals(dependency.viewSql()))
                .flatMap(
                    dependency -> findSignature(metadata, relations, output, dependency).stream()))
        .map(ViewBinding.Signature::timeZone)
        .distinct()
        .toList();
  }

  /**
   * An output of an earlier format has no signature, and gets that of the view that it reads now.
   */
  private static Optional<ViewBinding.Signature> findSignature(
      MetadataView metadata, RelationIndex relations, StreamOutput output, Dependency dependency) {
    return Optional.ofNullable(dependency.viewSignature())
        .or(() ->
            relations
                .findRelation(dependency)
                .flatMap(view -> metadata.get(ViewBinding.KEYSPACE, view.id()))
                .map(binding -> buildSignature(binding, output)));
  }

  private static ViewBinding.Signature buildSignature(ViewBinding binding, StreamOutput output) {
    return binding.buildSignature(output.spec().plan().context().timeZone());
  }

  /**
   * Returns whether {@code view} with {@code binding} means what {@code dependency} has planned.
   */
  static boolean isEquivalent(
      MetadataView metadata,
      RelationIndex relations,
      StreamOutput output,
      Dependency dependency,
      Relation view,
      ViewBinding binding) {
    return Objects.equals(dependency.viewSql(), view.definitionSql())
        && findSignature(metadata, relations, output, dependency).stream()
            .allMatch(buildSignature(binding, output)::matchesSignature)
        && binding.inputs().stream()
            .allMatch(input -> listReads(output, input).findAny().isPresent());
  }

  /**
   * Throws unless the plain view of {@code dependency}, or an equivalent one, exists. The owner of
   * the latter needs the privileges on its inputs too.
   */
  static void checkView(
      MetadataView metadata, RelationIndex relations, StreamOutput output, Dependency dependency) {
    Relation view =
        relations.findRelation(dependency).orElseThrow(() -> createReplacedError(dependency));
    if (view.id().equals(dependency.relationId())) {
      return;
    }
    ViewBinding binding =
        metadata
            .get(ViewBinding.KEYSPACE, view.id())
            .filter(found -> isEquivalent(metadata, relations, output, dependency, view, found))
            .orElseThrow(() -> createReplacedError(dependency));
    AccessControl access = new AccessControl(metadata, view.ownerName());
    binding.inputs().stream()
        .flatMap(input -> listReads(output, input))
        .flatMap(read -> DependencyChecks.findInput(metadata, relations, output, read).stream())
        .forEach(input -> access.checkRelation(input, Privilege.SELECT));
  }

  private static Stream<Dependency> listReads(StreamOutput output, ViewBinding.Input input) {
    String name = Relation.formatQualifiedName(input.schemaName(), input.writtenName().name());
    return output.dependencies().stream()
        .filter(dependency ->
            dependency.privilege() == Privilege.SELECT && dependency.qualifiedName().equals(name));
  }

  private static QueryException createReplacedError(Dependency dependency) {
    return new QueryException(
        SqlState.UNDEFINED_TABLE,
        "view %s was dropped or replaced".formatted(dependency.qualifiedName()));
  }
}
