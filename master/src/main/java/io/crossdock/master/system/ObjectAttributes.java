package io.crossdock.master.system;

import com.google.common.collect.Streams;
import io.crossdock.catalog.IcebergTable;
import io.crossdock.master.system.EffectivePrivileges.Target;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.access.AccessControl;
import io.crossdock.metastore.catalog.Comments;
import io.crossdock.metastore.catalog.Grants;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.Role;
import io.crossdock.sql.QualifiedName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The comments, sizes and privilege targets of the objects in a {@link PostgresCatalog}. */
record ObjectAttributes(
    PostgresCatalog catalog, MetadataView metadata, PostgresCatalog.SessionView session) {
  /** {@code columnNumber} is 0 for the object itself. */
  record CommentRow(long objectOid, String catalogName, int columnNumber, String description) {}

  record SizeRow(long relationOid, long rowCount, long deletedRowCount, long sizeBytes) {}

  /** Returns the reader of each commented object by its OID. */
  Map<Long, Supplier<Stream<CommentRow>>> indexComments() {
    Map<Long, Supplier<Stream<CommentRow>>> readers = new HashMap<>();
    for (String schemaName : metadata.list(Relations.SCHEMAS).keySet()) {
      String description =
          Comments.getComments(metadata, Grants.buildSchemaKey(schemaName)).description();
      if (description != null) {
        CommentRow row = new CommentRow(catalog.getOid(schemaName), "pg_namespace", 0, description);
        readers.put(row.objectOid(), () -> Stream.of(row));
      }
    }
    Map<String, Comments> commentsByKey = metadata.list(Comments.KEYSPACE);
    for (Relation relation : metadata.list(Relations.KEYSPACE).values()) {
      Comments comments = commentsByKey.get(relation.id());
      if (comments != null) {
        readers.put(getOid(relation), () -> listComments(relation, comments));
      }
    }
    return readers;
  }

  private Stream<CommentRow> listComments(Relation relation, Comments comments) {
    List<@Nullable String> descriptions = new ArrayList<>();
    descriptions.add(comments.description());
    if (!comments.columnDescriptions().isEmpty()) {
      session
          .describeColumns(getName(relation))
          .forEach(column ->
              descriptions.add(
                  comments.columnDescriptions().get(Comments.buildColumnKey(relation, column))));
    }
    return IntStream.range(0, descriptions.size())
        .boxed()
        .flatMap(number ->
            Stream.ofNullable(descriptions.get(number))
                .map(text -> new CommentRow(getOid(relation), "pg_class", number, text)));
  }

  /** Returns the reader of each table that the user may select, by its OID. */
  Map<Long, Supplier<Stream<SizeRow>>> indexSizes() {
    return metadata.list(Relations.KEYSPACE).values().stream()
        .filter(relation -> relation.metadataLocation() != null && session.canSelect(relation))
        .collect(
            Collectors.toMap(
                this::getOid,
                relation ->
                    () -> {
                      IcebergTable table = session.loadTable(relation);
                      return Stream.of(
                          new SizeRow(
                              getOid(relation),
                              table.countRows(),
                              table.countStoredRows() - table.countRows(),
                              table.getSizeBytes()));
                    }));
  }

  /** Returns the reader of each role's privileges, by its name and by its OID. */
  Map<String, Supplier<Stream<EffectivePrivileges.PrivilegeRow>>> indexPrivileges() {
    Map<String, Supplier<Stream<EffectivePrivileges.PrivilegeRow>>> readers = new HashMap<>();
    for (String roleName : metadata.list(Role.KEYSPACE).keySet()) {
      for (String spelling : listSpellings(roleName)) {
        readers.put(
            spelling,
            () ->
                EffectivePrivileges.listRows(
                    spelling, new AccessControl(metadata, roleName), listTargets()));
      }
    }
    return readers;
  }

  private Stream<Target> listTargets() {
    return Streams.concat(
        Stream.of(
            new Target(
                "database", List.of("1", QualifiedName.DATABASE_NAME), null, Grants.DATABASE_KEY)),
        metadata.list(Role.KEYSPACE).keySet().stream()
            .map(name -> new Target("role", listSpellings(name), name, null)),
        PostgresCatalog.BUILT_IN_SCHEMAS.stream()
            .map(name -> new Target("schema", listSpellings(name), null, null)),
        metadata.list(Relations.SCHEMAS).values().stream()
            .map(schema ->
                new Target(
                    "schema",
                    listSpellings(schema.name()),
                    schema.ownerName(),
                    Grants.buildSchemaKey(schema.name()))),
        catalog.getRelationRows().stream()
            .map(row -> {
              Optional<Relation> relation =
                  Relations.findRelation(metadata, row.schemaName(), row.relationName());
              return new Target(
                  "table",
                  row.listSpellings(),
                  relation.map(Relation::ownerName).orElse(null),
                  relation.map(Relation::id).orElse(null));
            }));
  }

  private List<String> listSpellings(String name) {
    return List.of(name, Long.toString(catalog.getOid(name)));
  }

  private long getOid(Relation relation) {
    return catalog.getRelationOid(getName(relation));
  }

  private static QualifiedName getName(Relation relation) {
    return new QualifiedName(relation.schemaName(), relation.name());
  }
}
