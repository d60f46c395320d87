package io.crossdock.master.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import com.google.common.io.Resources;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.catalog.Grants;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.Role;
import io.crossdock.metastore.catalog.RoleOptions;
import io.crossdock.metastore.catalog.TemporarySchema;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.CatalogRows;
import io.crossdock.sql.ParsedStatement;
import io.crossdock.sql.PlanningGuard;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Relation;
import io.crossdock.sql.RelationResolver;
import io.crossdock.sql.Statement;
import io.crossdock.sql.api.SqlParser;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The schemas {@code pg_catalog} and {@code information_schema} as one statement sees them. The
 * views of {@code postgres_catalog.sql} read the base relations that this class computes.
 */
public final class PostgresCatalog {
  public static final Set<String> SCHEMA_NAMES = Set.of("pg_catalog", "information_schema");

  private static final List<String> BUILT_IN_SCHEMAS =
      Stream.concat(SCHEMA_NAMES.stream(), Stream.of(SystemCatalog.SCHEMA_NAME)).sorted().toList();
  private static final long CATALOG_SCHEMA_OID = 11;
  private static final long FIRST_OBJECT_OID = 16_384;
  private static final Map<QualifiedName, Statement> DEFINITIONS = readDefinitions();

  /** What the catalog needs from the statement's session. */
  public interface SessionView extends RelationResolver {
    /** Returns true if the search path leads to {@code name} in its own schema. */
    boolean isVisible(QualifiedName name);

    /** Returns the columns of a relation, or none if it is a view that has become invalid. */
    List<TableColumn> describeColumns(QualifiedName name);

    /** Returns true if the user may see the definition of the relation {@code name}. */
    boolean canReadDefinition(QualifiedName name);

    Map<String, String> getSettings();
  }

  private record SchemaRow(long schemaOid, String schemaName, long ownerOid) {}

  private record RelationRow(
      long relationOid,
      long schemaOid,
      String schemaName,
      String relationName,
      String relationKind,
      long ownerOid,
      boolean isVisible,
      @Nullable String viewDefinition) {}

  private record ColumnRow(
      long relationOid,
      int columnNumber,
      String columnName,
      long typeOid,
      int typeModifier,
      int typeLength,
      boolean isNullable) {}

  private record RoleRow(
      long roleOid, String roleName, boolean isSuperuser, boolean canLogin, int connectionLimit) {}

  private record MembershipRow(long groupOid, long memberOid) {}

  /** {@code relationName} is null for a privilege on the schema. */
  private record GrantRow(
      @Nullable String schemaName,
      @Nullable String relationName,
      @Nullable String ownerName,
      String grantee,
      String privilegeType) {}

  private record ReferenceRow(long viewOid, long inputOid) {}

  private record SettingRow(String name, String setting) {}

  private final MetadataView metadata;
  private final SystemCatalog systemCatalog;
  private final SessionView session;
  private final Map<String, Long> oids = new HashMap<>();
  private final Map<String, Relation> baseRelations = new HashMap<>();
  private @Nullable List<RelationRow> relationRows;

  public PostgresCatalog(MetadataView metadata, SystemCatalog systemCatalog, SessionView session) {
    this.metadata = metadata;
    this.systemCatalog = systemCatalog;
    this.session = session;
  }

  /** Returns true if this class resolves {@code name}. Its schema precedes the search path. */
  public static boolean isCatalogName(QualifiedName name) {
    return name.schema() == null
        ? DEFINITIONS.containsKey(new QualifiedName("pg_catalog", name.name()))
        : SCHEMA_NAMES.contains(name.schema());
  }

  public Optional<Relation> findRelation(QualifiedName name) {
    QualifiedName fullName =
        new QualifiedName(Objects.requireNonNullElse(name.schema(), "pg_catalog"), name.name());
    return Optional.ofNullable(
        switch (DEFINITIONS.get(fullName)) {
          case Statement.CreateView view -> new Relation.View(view.query(), session);
          case Statement.CreateTable table ->
              new Relation.Rows(
                  table.columns().stream()
                      .map(column -> new DataType.Field(column.name(), column.type()))
                      .toList(),
                  List.of());
          case null, default ->
              baseRelations.computeIfAbsent(fullName.toString(), this::findBaseRelation);
        });
  }

  private @Nullable Relation findBaseRelation(String name) {
    return switch (name) {
      case "pg_catalog.crossdock_schemas" -> createRows(SchemaRow.class, listSchemas());
      case "pg_catalog.crossdock_relations" ->
          createRows(RelationRow.class, getRelationRows().stream());
      case "pg_catalog.crossdock_columns" -> createColumnRelation();
      case "pg_catalog.crossdock_types" ->
          createRows(PostgresType.TypeRow.class, PostgresType.listTypes());
      case "pg_catalog.crossdock_roles" ->
          createRows(
              RoleRow.class,
              metadata.list(Role.KEYSPACE).values().stream()
                  .map(role ->
                      new RoleRow(
                          getOid(role.name()),
                          role.name(),
                          role.isSuperuser(),
                          role.canLogin(),
                          RoleOptions.getOptions(metadata, role.name()).connectionLimit())));
      case "pg_catalog.crossdock_memberships" ->
          createRows(
              MembershipRow.class,
              metadata.list(Role.KEYSPACE).values().stream()
                  .flatMap(role ->
                      role.groupNames().stream()
                          .map(group -> new MembershipRow(getOid(group), getOid(role.name())))));
      case "pg_catalog.crossdock_grants" -> createRows(GrantRow.class, listGrants());
      case "pg_catalog.crossdock_view_references" -> createRows(ReferenceRow.class, listViewReferences());
      case "pg_catalog.crossdock_settings" ->
          createRows(
              SettingRow.class,
              session.getSettings().entrySet().stream()
                  .map(setting -> new SettingRow(setting.getKey(), setting.getValue())));
      default -> null;
    };
  }

  /** Describing a relation can read a file, so the optimizer first selects among their OIDs. */
  private Relation createColumnRelation() {
    Map<List<ScalarValue>, RelationRow> relations =
        Maps.uniqueIndex(
            getRelationRows(),
            relation -> List.of(new ScalarValue.LongValue(relation.relationOid())));
    return new Relation.Rows(
        RecordColumns.getColumns(ColumnRow.class, true),
        new CatalogRows(
            1,
            List.copyOf(relations.keySet()),
            indexRows -> readColumnRows(indexRows.stream().map(relations::get).toList())));
  }

  private List<List<ScalarValue>> readColumnRows(List<RelationRow> relations) {
    List<List<ScalarValue>> rows = new ArrayList<>();
    for (int i = 0; i < relations.size(); i++) {
      listColumns(relations.get(i)).map(RecordColumns::getValues).forEach(rows::add);
      if (rows.size() >= CatalogMemory.MIN_QUEUED_ROW_COUNT) {
        CatalogMemory.reserveColumnRows((long) rows.size() * relations.size() / (i + 1));
      }
      PlanningGuard.checkLimitsNow();
    }
    return rows;
  }

  private List<RelationRow> getRelationRows() {
    if (relationRows == null) {
      relationRows = listRelations().toList();
    }
    return relationRows;
  }

  private Stream<ReferenceRow> listViewReferences() {
    return ViewReference.listReferences(metadata)
        .filter(reference -> session.canReadDefinition(reference.viewName()))
        .map(reference -> new ReferenceRow(getRelationOid(reference.viewName()), getRelationOid(reference.inputName())))
        .filter(row -> row.inputOid() != 0);
  }

  private long getRelationOid(QualifiedName name) {
    return getOid(name.schema() + '\0' + name.name());
  }

  private Stream<GrantRow> listGrants() {
    return Streams.concat(
        listObjectGrants(Grants.DATABASE_KEY, null, null, null),
        metadata.list(Relations.SCHEMAS).values().stream()
            .flatMap(schema ->
                listObjectGrants(
                    Grants.buildSchemaKey(schema.name()), schema.name(), null, schema.ownerName())),
        metadata.list(Relations.KEYSPACE).values().stream()
            .flatMap(relation ->
                listObjectGrants(
                    relation.id(), relation.schemaName(), relation.name(), relation.ownerName())));
  }

  private Stream<GrantRow> listObjectGrants(
      String key,
      @Nullable String schemaName,
      @Nullable String relationName,
      @Nullable String ownerName) {
    return Grants.getGrants(metadata, key).entries().stream()
        .map(grant ->
            new GrantRow(
                schemaName, relationName, ownerName, grant.roleName(), grant.privilege().name()));
  }

  private Stream<SchemaRow> listSchemas() {
    return Stream.concat(
        BUILT_IN_SCHEMAS.stream().map(name -> new SchemaRow(getOid(name), name, 0)),
        metadata.list(Relations.SCHEMAS).values().stream()
            .map(schema ->
                new SchemaRow(getOid(schema.name()), schema.name(), getOid(schema.ownerName()))));
  }

  private Stream<RelationRow> listRelations() {
    return Stream.concat(
        systemCatalog.listTableNames().stream()
            .map(name ->
                createRelationRow(
                    new QualifiedName(SystemCatalog.SCHEMA_NAME, name), "v", 0, null)),
        metadata.list(Relations.KEYSPACE).values().stream()
            .filter(relation ->
                !TemporarySchema.isTemporaryName(relation.schemaName())
                    || session.isVisible(new QualifiedName(relation.schemaName(), relation.name())))
            .map(relation -> {
              String kind =
                  switch (relation.kind()) {
                    case TABLE -> "r";
                    case VIEW -> "v";
                    case MATERIALIZED_VIEW -> "m";
                    case SOURCE -> "f";
                  };
              // The definition of a source can contain credentials.
              String definition =
                  kind.equals("v") || kind.equals("m") ? relation.definitionSql() : null;
              return createRelationRow(
                  new QualifiedName(relation.schemaName(), relation.name()),
                  kind,
                  getOid(relation.ownerName()),
                  definition);
            }));
  }

  private RelationRow createRelationRow(
      QualifiedName name, String kind, long ownerOid, @Nullable String definition) {
    String schemaName = Objects.requireNonNull(name.schema());
    return new RelationRow(
        getRelationOid(name),
        getOid(schemaName),
        schemaName,
        name.name(),
        kind,
        ownerOid,
        session.isVisible(name),
        definition != null && session.canReadDefinition(name) ? definition : null);
  }

  private Stream<ColumnRow> listColumns(RelationRow relation) {
    List<TableColumn> columns =
        session.describeColumns(new QualifiedName(relation.schemaName(), relation.relationName()));
    return IntStream.range(0, columns.size())
        .mapToObj(index -> {
          TableColumn column = columns.get(index);
          return new ColumnRow(
              relation.relationOid(),
              index + 1,
              column.name(),
              PostgresType.getOid(column.type()),
              PostgresType.getModifier(column.type()),
              PostgresType.getLength(column.type()),
              column.nullable());
        });
  }

  /** Returns 0 for a name that is not that of a schema, a role or a relation. */
  private long getOid(String name) {
    if (oids.isEmpty()) {
      assignOids();
    }
    return oids.getOrDefault(name, 0L);
  }

  /**
   * An OID is the hash of a name, or after a collision the next free number, so it rarely changes.
   */
  private void assignOids() {
    CatalogMemory.reserveRelationRows(metadata.list(Relations.KEYSPACE).size());
    Set<String> names = new TreeSet<>(BUILT_IN_SCHEMAS);
    names.addAll(metadata.list(Relations.SCHEMAS).keySet());
    names.addAll(metadata.list(Role.KEYSPACE).keySet());
    systemCatalog
        .listTableNames()
        .forEach(name -> names.add(SystemCatalog.SCHEMA_NAME + '\0' + name));
    metadata
        .list(Relations.KEYSPACE)
        .values()
        .forEach(relation -> names.add(relation.schemaName() + '\0' + relation.name()));
    Set<Long> usedOids = new HashSet<>();
    for (String name : names) {
      long oid =
          FIRST_OBJECT_OID + (Hashing.murmur3_32_fixed().hashString(name, UTF_8).asInt() >>> 2);
      while (!usedOids.add(oid)) {
        oid++;
      }
      oids.put(name, name.equals("pg_catalog") ? CATALOG_SCHEMA_OID : oid);
    }
  }

  private static <T extends Record> Relation createRows(Class<T> rowType, Stream<T> rows) {
    List<DataType.Field> fields = RecordColumns.getColumns(rowType, true);
    List<List<ScalarValue>> values = rows.map(RecordColumns::getValues).toList();
    PlanningGuard.checkLimitsNow();
    return new Relation.Rows(
        fields, new CatalogRows(fields.size(), values, indexRows -> indexRows));
  }

  private static Map<QualifiedName, Statement> readDefinitions() {
    try {
      return SqlParser.parseStatements(
              Resources.toString(
                  Resources.getResource(PostgresCatalog.class, "postgres_catalog.sql"), UTF_8))
          .stream()
          .map(ParsedStatement::statement)
          .collect(
              Collectors.toMap(
                  definition ->
                      definition instanceof Statement.CreateView view
                          ? view.name()
                          : ((Statement.CreateTable) definition).name(),
                  definition -> definition));
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
