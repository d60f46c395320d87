package io.crossdock.metastore.stream;

import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.ViewBinding;
import io.crossdock.sql.Statement.Privilege;
import org.jspecify.annotations.Nullable;

/**
 * A relation that a materialized view or sink uses, as it was when the query was planned.
 *
 * @param roleName the role that needs {@code privilege}: the output's owner, or the owner of the
 *     view that names the relation
 * @param viewSql the query of a plain view, which the output's plan contains; otherwise null
 * @param isDirect whether the output's own statement names the relation, and not a plain view; null
 *     if that was not recorded
 * @param viewSignature what {@code viewSql} meant; null before format 5
 */
public record Dependency(
    String relationId,
    String qualifiedName,
    Relation.Kind kind,
    String roleName,
    Privilege privilege,
    @Nullable String viewSql,
    @Nullable Boolean isDirect,
    ViewBinding.@Nullable Signature viewSignature) {
  public Dependency withViewSignature(ViewBinding.Signature signature) {
    return new Dependency(
        relationId, qualifiedName, kind, roleName, privilege, viewSql, isDirect, signature);
  }

  /** Returns this dependency as a direct one of {@code ownerName}. */
  Dependency withOwnerName(String ownerName) {
    return new Dependency(
        relationId, qualifiedName, kind, ownerName, privilege, viewSql, true, viewSignature);
  }

  public static Dependency of(Relation relation, String roleName, Privilege privilege) {
    return of(relation, roleName, privilege, null);
  }

  public static Dependency of(
      Relation relation, String roleName, Privilege privilege, @Nullable Boolean isDirect) {
    return new Dependency(
        relation.id(),
        relation.getQualifiedName(),
        relation.kind(),
        roleName,
        privilege,
        relation.kind() == Relation.Kind.VIEW ? relation.definitionSql() : null,
        isDirect,
        null);
  }
}
