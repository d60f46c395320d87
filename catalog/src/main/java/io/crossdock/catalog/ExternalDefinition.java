package io.crossdock.catalog;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.vector.QueryException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.SortOrderParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/** The columns, options and comments that another engine requests for a table, in SQL's terms. */
public final class ExternalDefinition {
  private static final String COMMENT_PROPERTY = "comment";
  private static final Set<String> STORED_PROPERTIES =
      Set.of(
          COMMENT_PROPERTY,
          TableProperties.PARQUET_COMPRESSION,
          TableProperties.WRITE_TARGET_FILE_SIZE_BYTES,
          TableProperties.MAX_SNAPSHOT_AGE_MS);

  /** What clients set by themselves, or for their own files. None changes a table's rows. */
  private static final Pattern CLIENT_PROPERTY =
      Pattern.compile("owner|created-at|format-version|(write|read|commit)\\..*");

  /** Without the stored property, Spark would publish the writes that it should only stage. */
  private static final String AUDIT_PROPERTY = TableProperties.WRITE_AUDIT_PUBLISH_ENABLED;

  /** The value that resets each option. */
  private static final Map<String, String> DEFAULT_OPTIONS =
      Map.of(
          "partitioning",
          "",
          "sorted_by",
          "",
          "compression",
          "zstd",
          "target_file_size_bytes",
          Long.toString(WriteTarget.DEFAULT_FILE_SIZE_BYTES),
          "snapshot_retention",
          TableHistory.DEFAULT_RETENTION.toDays() + " days");

  private final TableMetadata metadata;

  ExternalDefinition(TableMetadata metadata) {
    this.metadata = metadata;
  }

  /** Parses the REST protocol's CreateTableRequest. */
  public static ExternalDefinition parseCreation(String requestJson, String stagingLocation) {
    return ExternalUpdate.parseRequest(() ->
        JsonUtil.parse(
            requestJson,
            request -> {
              if (request.hasNonNull("location")) {
                throw QueryException.createUnsupported("choosing a table's location");
              }
              Schema schema = SchemaParser.fromJson(JsonUtil.get("schema", request));
              Map<String, String> properties =
                  new HashMap<>(
                      request.hasNonNull("properties")
                          ? JsonUtil.getStringMap("properties", request)
                          : Map.of());
              properties.putAll(PortableMetadata.getWriterProperties(stagingLocation));
              properties.put(TableProperties.FORMAT_VERSION, "2");
              return new ExternalDefinition(
                  TableMetadata.newTableMetadata(
                      schema,
                      request.hasNonNull("partition-spec")
                          ? PartitionSpecParser.fromJson(schema, request.get("partition-spec"))
                          : PartitionSpec.unpartitioned(),
                      request.hasNonNull("write-order")
                          ? SortOrderParser.fromJson(schema, request.get("write-order"))
                          : SortOrder.unsorted(),
                      stagingLocation,
                      properties));
            }));
  }

  /** Returns the metadata with which a client writes the first files of the table. */
  public String formatJson() {
    return TableMetadataParser.toJson(metadata);
  }

  public List<String> listColumnNames() {
    return metadata.schema().columns().stream().map(NestedField::name).toList();
  }

  /**
   * Like {@link TableStore#createTable}, but with the table UUID that the client expects.
   *
   * @param replaced has the same UUID, so the requests of its clients must fail on the schema id
   */
  public String writeEmptyTable(
      TableStore store, String rootDirectory, @Nullable ExternalDefinition replaced) {
    TableMetadata created =
        TableOptions.createMetadata(
            rootDirectory,
            metadata.schema().columns().stream().map(ExternalDefinition::toNewColumn).toList(),
            computeChangedOptions(null));
    ObjectNode root = JsonUtil.parse(TableMetadataParser.toJson(created), ObjectNode.class::cast);
    root.put("table-uuid", Objects.requireNonNullElse(metadata.uuid(), created.uuid()));
    if (replaced != null) {
      int schemaId = Collections.max(replaced.metadata.schemasById().keySet()) + 1;
      root.put("current-schema-id", schemaId);
      ((ObjectNode) root.path("schemas").path(0)).put("schema-id", schemaId);
    }
    return new StagedTable(store.getMetadataFiles(), TableMetadataParser.fromJson(root))
        .writeMetadata();
  }

  private static TableColumn toNewColumn(NestedField field) {
    return TableColumn.of(
        field.name(),
        IcebergTypes.toColumns(List.of(field), Map.of()).getFirst().type(),
        field.isOptional());
  }

  /**
   * Throws 0A000 if a difference from {@code base}, which is null for a new table, cannot be
   * stored.
   */
  public void checkSupported(@Nullable ExternalDefinition base) {
    Map<String, String> before = base == null ? Map.of() : base.metadata.properties();
    if (metadata.propertyAsBoolean(AUDIT_PROPERTY, false)
        && !Objects.equals(before.get(AUDIT_PROPERTY), metadata.properties().get(AUDIT_PROPERTY))) {
      throw QueryException.createUnsupported("write-audit-publish (%s)".formatted(AUDIT_PROPERTY));
    }
    Schema baseSchema = base == null ? new Schema() : base.metadata.schema();
    // A client extends the name mapping with its columns, as SchemaEditor does with the stored one.
    boolean extendsMapping =
        before.containsKey(TableProperties.DEFAULT_NAME_MAPPING)
            && !metadata.schema().sameSchema(baseSchema);
    for (String name : Sets.union(before.keySet(), metadata.properties().keySet())) {
      if (!Objects.equals(before.get(name), metadata.properties().get(name))
          && !STORED_PROPERTIES.contains(name)
          && !(extendsMapping && name.equals(TableProperties.DEFAULT_NAME_MAPPING))
          && !CLIENT_PROPERTY.matcher(name).matches()) {
        throw QueryException.createUnsupported("changing the table property " + name);
      }
    }
    if (!metadata.schema().identifierFieldIds().equals(baseSchema.identifierFieldIds())) {
      throw QueryException.createUnsupported("Iceberg identifier fields");
    }
    for (NestedField field : TypeUtil.indexById(metadata.schema().asStruct()).values()) {
      if ((field.initialDefault() != null || field.writeDefault() != null)
          && !field.equals(baseSchema.findField(field.fieldId()))) {
        throw QueryException.createUnsupported(
            "a default value for column \"%s\"".formatted(field.name()));
      }
    }
  }

  /**
   * Returns the {@code WITH} options that differ from those of {@code base}, which is null for a
   * new table.
   */
  public Map<String, String> computeChangedOptions(@Nullable ExternalDefinition base) {
    Map<String, String> before =
        base == null ? Map.of() : TableOptions.formatOptions(base.metadata);
    Map<String, String> options =
        new HashMap<>(Maps.filterKeys(DEFAULT_OPTIONS, before::containsKey));
    options.putAll(TableOptions.formatOptions(metadata));
    options.entrySet().removeAll(before.entrySet());
    // The text also changes with a column's name, and omits the fields that PortableMetadata hides.
    if (base != null && base.metadata.defaultSpecId() == metadata.defaultSpecId()) {
      options.remove("partitioning");
    }
    return options;
  }

  /**
   * Returns the comment of each column that has one, and that of the table under the empty name.
   */
  public Map<String, String> getComments() {
    Map<String, String> comments = new HashMap<>();
    Optional.ofNullable(metadata.properties().get(COMMENT_PROPERTY))
        .ifPresent(text -> comments.put("", text));
    metadata.schema().columns().stream()
        .filter(field -> field.doc() != null)
        .forEach(field -> comments.put(field.name(), field.doc()));
    return comments;
  }

  /** Returns the actions of the ALTER TABLE that gives {@code base} these columns. */
  public List<TableEdit.ColumnEdit> computeColumnEdits(ExternalDefinition base) {
    List<TableEdit.ColumnEdit> edits = new ArrayList<>();
    Iterator<NestedField> fields = metadata.schema().columns().iterator();
    for (NestedField before : base.metadata.schema().columns()) {
      if (metadata.schema().asStruct().field(before.fieldId()) == null) {
        edits.add(new TableEdit.DropColumn(before.name(), false));
        continue;
      }
      NestedField after = fields.next();
      if (after.fieldId() != before.fieldId()) {
        throw QueryException.createUnsupported("changing the order of columns");
      }
      if (before.isOptional() && after.isRequired()) {
        throw QueryException.createUnsupported("ALTER COLUMN ... SET NOT NULL");
      }
      if (!after.type().equals(before.type())) {
        if (before.type().isNestedType()) {
          throw QueryException.createUnsupported(
              "changing the fields of the nested column \"%s\"".formatted(before.name()));
        }
        edits.add(
            new TableEdit.WidenColumn(
                TableColumn.of(before.name(), toNewColumn(after).type(), before.isOptional())));
      }
      if (before.isRequired() && after.isOptional()) {
        edits.add(new TableEdit.DropNotNull(before.name()));
      }
      if (!after.name().equals(before.name())) {
        edits.add(new TableEdit.RenameColumn(before.name(), after.name()));
      }
    }
    fields.forEachRemaining(field -> edits.add(new TableEdit.AddColumn(toNewColumn(field))));
    return edits;
  }
}
