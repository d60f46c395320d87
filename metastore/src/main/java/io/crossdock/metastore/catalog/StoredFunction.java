package io.crossdock.metastore.catalog;

import io.crossdock.metadata.CatalogObject;
import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataView;
import io.crossdock.sql.FunctionDefinition;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.api.SqlParser;
import java.util.List;
import java.util.Optional;

/** A function of CREATE FUNCTION. A schema has one function of each name. */
public record StoredFunction(
    String id, String schemaName, String name, String ownerName, FunctionDefinition definition)
    implements CatalogObject {
  public static final Keyspace<StoredFunction> KEYSPACE =
      new Keyspace<>("functions", StoredFunction.class);

  public static String buildKey(String schemaName, String name) {
    return schemaName + '\0' + name;
  }

  /**
   * Returns true if the earlier function {@code other} has the same name and another definition.
   * One that lacks only the character types can be from the same statement.
   */
  public boolean redefinesFunction(StoredFunction other) {
    return schemaName.equals(other.schemaName)
        && name.equals(other.name)
        && !definition.equals(other.definition)
        && !definition.eraseCharacterTypes().equals(other.definition);
  }

  /**
   * Returns the function in the schema of {@code name}, or else in the first of {@code searchPath}
   * that has one.
   */
  public static Optional<StoredFunction> findFunction(
      MetadataView view, QualifiedName name, List<String> searchPath) {
    return (name.schema() == null ? searchPath : List.of(name.schema()))
        .stream()
            .flatMap(schemaName -> view.get(KEYSPACE, buildKey(schemaName, name.name())).stream())
            .findFirst();
  }

  /** Returns the functions of {@code searchPath} that {@code sql} calls without a schema. */
  public static List<QualifiedName> resolveCalls(
      MetadataView view, String sql, List<String> searchPath) {
    return SqlParser.listCalledNames(sql).stream()
        .filter(name -> name.schema() == null)
        .flatMap(name -> findFunction(view, name, searchPath).stream())
        .map(StoredFunction::getQualifiedName)
        .toList();
  }

  public QualifiedName getQualifiedName() {
    return new QualifiedName(schemaName, name);
  }
}
