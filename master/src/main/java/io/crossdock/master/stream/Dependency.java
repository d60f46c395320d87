package io.crossdock.master.stream;

import io.crossdock.master.catalog.Relation;
import io.crossdock.sql.Statement.Privilege;
import org.jspecify.annotations.Nullable;

/**
 * A relation that a materialized view or sink uses, as it was when the query was planned.
 *
 * @param roleName the role that needs {@code privilege}: the output's owner, or the owner of the
 *     view that names the relation
 * @param viewSql the query of a plain view, which the output's plan contains; otherwise null
 */
public record Dependency(
    String relationId,
    String qualifiedName,
    Relation.Kind kind,
    String roleName,
    Privilege privilege,
    @Nullable String viewSql) {
  Dependency withRoleName(String newRoleName) {
    return new Dependency(relationId, qualifiedName, kind, newRoleName, privilege, viewSql);
  }

  static Dependency of(Relation relation, String roleName, Privilege privilege) {
    return new Dependency(
        relation.id(),
        relation.getQualifiedName(),
        relation.kind(),
        roleName,
        privilege,
        relation.kind() == Relation.Kind.VIEW ? relation.definitionSql() : null);
  }
}
