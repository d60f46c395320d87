package io.crossdock.master.system;

import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.ViewBinding;
import io.crossdock.metastore.stream.RelationIndex;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.sql.QualifiedName;
import java.util.Objects;
import java.util.stream.Stream;

/** A relation that the query of a plain or materialized view names. It may have been dropped. */
record ViewReference(QualifiedName viewName, QualifiedName inputName) {
  static Stream<ViewReference> listReferences(MetadataView metadata) {
    RelationIndex relations = RelationIndex.of(metadata);
    return Stream.concat(
            metadata.list(Relations.KEYSPACE).values().stream()
                .flatMap(relation -> listBoundInputs(relation, metadata)),
            metadata.list(StreamCatalog.OUTPUTS).values().stream()
                .filter(output -> output.sinkName() == null)
                .flatMap(output -> listDependencies(output, relations)))
        .distinct();
  }

  private static Stream<ViewReference> listBoundInputs(Relation relation, MetadataView metadata) {
    return metadata.get(ViewBinding.KEYSPACE, relation.id()).stream()
        .flatMap(binding -> binding.inputs().stream())
        .map(input -> new ViewReference(getName(relation), input.qualifyName()));
  }

  private static Stream<ViewReference> listDependencies(
      StreamOutput view, RelationIndex relations) {
    QualifiedName viewName = getName(relations.findById(view.tableId()).orElseThrow());
    // Without isDirect, a dependency can be the input of a plain view whose definition is private.
    boolean readsPlainView =
        view.dependencies().stream().anyMatch(dependency -> dependency.viewSql() != null);
    return view.dependencies().stream()
        .filter(dependency -> Objects.requireNonNullElse(dependency.isDirect(), !readsPlainView))
        .flatMap(dependency -> relations.findRelation(dependency).stream())
        .map(input -> new ViewReference(viewName, getName(input)));
  }

  private static QualifiedName getName(Relation relation) {
    return new QualifiedName(relation.schemaName(), relation.name());
  }
}
