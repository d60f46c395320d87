package io.crossdock.master.statement.ddl;

import io.crossdock.master.statement.query.CatalogResolver;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.catalog.Comments;
import io.crossdock.metastore.catalog.Grants;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.Statement;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;

/** Stages COMMENT. */
public final class CommentStatements {
  /** Every master keeps the comments in memory. */
  private static final int MAX_TEXT_LENGTH = 10_000;

  private CommentStatements() {}

  public static void setComment(Statement.Comment comment, StatementScope scope) {
    if (comment.text() != null && comment.text().length() > MAX_TEXT_LENGTH) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a comment can have at most %d characters".formatted(MAX_TEXT_LENGTH));
    }
    MetadataTransaction transaction = scope.transaction();
    String name = comment.name().name();
    String key;
    String columnKey = null;
    if (comment.kind() == Statement.ObjectKind.SCHEMA) {
      Relations.checkSchemaExists(transaction, name);
      key = Grants.buildSchemaKey(name);
    } else {
      Relation relation =
          Relations.getRelation(transaction, scope.resolveSchema(comment.name()), name);
      key = relation.id();
      if (comment.columnName() == null) {
        relation.checkKind(Relation.Kind.valueOf(comment.kind().name()));
      } else {
        columnKey = Comments.buildColumnKey(relation, getColumn(comment, scope));
      }
    }
    Comments.getComments(transaction, key)
        .withText(columnKey, comment.text())
        .storeAs(transaction, key);
  }

  private static TableColumn getColumn(Statement.Comment comment, StatementScope scope) {
    return new CatalogResolver(scope)
        .describeColumns(comment.name()).stream()
            .filter(column -> column.name().equals(comment.columnName()))
            .findFirst()
            .orElseThrow(() ->
                new QueryException(
                    SqlState.UNDEFINED_COLUMN,
                    "column \"%s\" of relation \"%s\" does not exist"
                        .formatted(comment.columnName(), comment.name())));
  }
}
