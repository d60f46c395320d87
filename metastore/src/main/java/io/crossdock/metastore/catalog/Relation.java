package io.crossdock.metastore.catalog;

import io.crossdock.metadata.CatalogObject;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * An entry of the relation namespace, which tables, views and sources share.
 *
 * @param id unique forever; distinguishes a relation from a dropped one of the same name
 * @param directory holds the relation's files, and is deleted after a drop; null if it has none
 * @param metadataLocation the current Iceberg metadata file; null for a view or a source
 * @param definitionSql the statement that defines a view or a source
 * @param jobId the stream job that maintains the relation; while set, statements cannot write it
 * @param searchPath the setting under which a view was created, which resolves its names
 * @param viewColumnNames the columns that a view had when it was created; otherwise null
 */
public record Relation(
    String id,
    String schemaName,
    String name,
    Kind kind,
    String ownerName,
    @Nullable String directory,
    @Nullable String metadataLocation,
    @Nullable String definitionSql,
    @Nullable String jobId,
    @Nullable String searchPath,
    @Nullable List<String> viewColumnNames)
    implements CatalogObject {

  /** Creates a relation that has no names of its own to resolve. */
  public Relation(
      String id,
      String schemaName,
      String name,
      Kind kind,
      String ownerName,
      @Nullable String directory,
      @Nullable String metadataLocation,
      @Nullable String definitionSql,
      @Nullable String jobId) {
    this(
        id,
        schemaName,
        name,
        kind,
        ownerName,
        directory,
        metadataLocation,
        definitionSql,
        jobId,
        null,
        null);
  }

  /** What the relation is. An error table of a stream is a TABLE with a job id. */
  public enum Kind {
    TABLE,
    VIEW,
    SOURCE,
    MATERIALIZED_VIEW
  }

  public Relation withMetadataLocation(String location) {
    return copyWith(name, ownerName, location);
  }

  public Relation withOwnerName(String newOwnerName) {
    return copyWith(name, newOwnerName, metadataLocation);
  }

  public Relation withJobId(@Nullable String newJobId) {
    return new Relation(
        id,
        schemaName,
        name,
        kind,
        ownerName,
        directory,
        metadataLocation,
        definitionSql,
        newJobId,
        searchPath,
        viewColumnNames);
  }

  public Relation withName(String newName) {
    return copyWith(newName, ownerName, metadataLocation);
  }

  private Relation copyWith(String newName, String newOwnerName, @Nullable String location) {
    return new Relation(
        id,
        schemaName,
        newName,
        kind,
        newOwnerName,
        directory,
        location,
        definitionSql,
        jobId,
        searchPath,
        viewColumnNames);
  }

  /** Throws 42809 unless the relation is of {@code expectedKind}. */
  public void checkKind(Kind expectedKind) {
    if (kind != expectedKind) {
      throw new QueryException(
          SqlState.WRONG_OBJECT_TYPE,
          "\"%s\" is not a %s"
              .formatted(name, expectedKind.name().toLowerCase(Locale.ROOT).replace('_', ' ')));
    }
  }

  /** Throws 55006 if a stream maintains the relation. */
  public void checkNotMaintained() {
    if (jobId != null) {
      throw new QueryException(
          SqlState.OBJECT_IN_USE, "\"%s\" is maintained by stream job %s".formatted(name, jobId));
    }
  }

  public boolean isErrorTable() {
    return kind == Kind.TABLE && jobId != null;
  }

  /** Returns a name that no other relation has. The schema is quoted if its end is ambiguous. */
  public String getQualifiedName() {
    return formatQualifiedName(schemaName, name);
  }

  public static String formatQualifiedName(String schemaName, String name) {
    return (schemaName.contains(".") || schemaName.contains("\""))
        ? '"' + schemaName.replace("\"", "\"\"") + "\"." + name
        : schemaName + "." + name;
  }
}
