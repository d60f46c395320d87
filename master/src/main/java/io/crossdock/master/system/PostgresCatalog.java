package io.crossdock.master.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import com.google.common.io.Resources;
import io.crossdock.catalog.IcebergTable;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.catalog.Grants;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.Role;
import io.crossdock.metastore.catalog.RoleOptions;
import io.crossdock.metastore.catalog.StoredFunction;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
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

  static final List<String> BUILT_IN_SCHEMAS =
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

    boolean canUseSchema(String schemaName);

    boolean canSelect(io.crossdock.metastore.catalog.Relation relation);

    IcebergTable loadTable(io.crossdock.metastore.catalog.Relation table);
  }

  private record SchemaRow(long schemaOid, String schemaName, long ownerOid) {}

  record RelationRow(
      long relationOid,
      long schemaOid,
      String schemaName,
      String relationName,
      String relationKind,
      long ownerOid,
      boolean isVisible,
      @Nullable String viewDefinition) {
    /** Returns the values that {@code normalize_relation_name} gives for the OID and the names. */
    List<String> listSpellings() {
      String quotedName = QualifiedName.quoteIdentifier(relationName);
      return List.of(
              Long.toString(relationOid),
              QualifiedName.quoteIdentifier(schemaName) + "." + quotedName,
              quotedName)
          .subList(0, isVisible ? 3 : 2);
    }
  }

  private record SpellingRow(String spelling, long relationOid) {}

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

  private record FunctionRow(
      String schemaName, String functionName, String resultType, String body) {}

  private record SettingRow(String name, String setting) {}

  private final MetadataView metadata;
  private final SystemCatalog systemCatalog;
  private final SessionView session;
  private final ObjectAttributes attributes;
  private final Map<String, Long> oids = new HashMap<>();
  private final Map<String, Relation> baseRelations = new HashMap<>();
  private @Nullable List<RelationRow> relationRows;

  public PostgresCatalog(MetadataView metadata, SystemCatalog systemCatalog, SessionView session) {
    this.metadata = metadata;
    this.systemCatalog = systemCatalog;
    this.session = session;
    attributes = new ObjectAttributes(this, metadata, session);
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
      case "pg_catalog.crossdock_columns" ->
          createIndexedRows(ColumnRow.class, ScalarValue.LongValue::new, indexColumns());
      case "pg_catalog.crossdock_comments" ->
          createIndexedRows(
              ObjectAttributes.CommentRow.class,
              ScalarValue.LongValue::new,
              attributes.indexComments());
      case "pg_catalog.crossdock_sizes" ->
          createIndexedRows(
              ObjectAttributes.SizeRow.class, ScalarValue.LongValue::new, attributes.indexSizes());
      case "pg_catalog.crossdock_privileges" ->
          createIndexedRows(
              EffectivePrivileges.PrivilegeRow.class,
              ScalarValue::ofText,
              attributes.indexPrivileges());
      case "pg_catalog.crossdock_spellings" ->
          createRows(
              SpellingRow.class,
              getRelationRows().stream()
                  .flatMap(row ->
                      row.listSpellings().stream()
                          .map(spelling -> new SpellingRow(spelling, row.relationOid()))));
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
      case "pg_catalog.crossdock_view_references" ->
          createRows(ReferenceRow.class, listViewReferences());
      case "pg_catalog.crossdock_functions" ->
          createRows(
              FunctionRow.class,
              metadata.list(StoredFunction.KEYSPACE).values().stream()
                  .filter(function -> session.canUseSchema(function.schemaName()))
                  .map(function ->
                      new FunctionRow(
                          function.schemaName(),
                          function.name(),
                          function
                              .definition()
                              .resultType()
                              .replace("bpchar", "character")
                              .replace("varchar", "character varying"),
                          function.definition().body())));
      case "pg_catalog.crossdock_settings" ->
          createRows(
              SettingRow.class,
              session.getSettings().entrySet().stream()
                  .map(setting -> new SettingRow(setting.getKey(), setting.getValue())));
      default -> null;
    };
  }

  private Map<Long, Supplier<Stream<ColumnRow>>> indexColumns() {
    Map<Long, Supplier<Stream<ColumnRow>>> readers = new LinkedHashMap<>();
    getRelationRows()
        .forEach(relation -> readers.put(relation.relationOid(), () -> listColumns(relation)));
    return readers;
  }

  /**
   * For rows that are costly to read. The optimizer first selects among the keys, which are the
   * first column.
   */
  private static <K, T extends Record> Relation createIndexedRows(
      Class<T> rowType,
      Function<K, ScalarValue> keyConverter,
      Map<K, Supplier<Stream<T>>> readersByKey) {
    Map<List<ScalarValue>, Supplier<Stream<T>>> readers = new LinkedHashMap<>();
    readersByKey.forEach((key, reader) -> readers.put(List.of(keyConverter.apply(key)), reader));
    return new Relation.Rows(
        RecordColumns.getColumns(rowType, true),
        new CatalogRows(
            1,
            List.copyOf(readers.keySet()),
            indexRows -> readRows(indexRows.stream().map(readers::get).toList())));
  }

  private static <T extends Record> List<List<ScalarValue>> readRows(
      List<Supplier<Stream<T>>> readers) {
    List<List<ScalarValue>> rows = new ArrayList<>();
    for (int i = 0; i < readers.size(); i++) {
      readers.get(i).get().map(RecordColumns::getValues).forEach(rows::add);
      if (rows.size() >= CatalogMemory.MIN_QUEUED_ROW_COUNT) {
        CatalogMemory.reserveColumnRows((long) rows.size() * readers.size() / (i + 1));
      }
      PlanningGuard.checkLimitsNow();
    }
    return rows;
  }

  List<RelationRow> getRelationRows() {
    if (relationRows == null) {
      relationRows = listRelations().toList();
    }
    return relationRows;
  }

  private Stream<ReferenceRow> listViewReferences() {
    return ViewReference.listReferences(metadata)
        .filter(reference -> session.canReadDefinition(reference.viewName()))
        .map(reference ->
            new ReferenceRow(
                getRelationOid(reference.viewName()), getRelationOid(reference.inputName())))
        .filter(row -> row.inputOid() != 0);
  }

  long getRelationOid(QualifiedName name) {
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
  long getOid(String name) {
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
