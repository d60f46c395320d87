package io.crossdock.metastore.catalog;

import io.crossdock.metadata.CatalogObject;
import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataView;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A database user or group.
 *
 * @param verifier null if the role has no password, so that it cannot log in
 * @param groupNames the roles of which this one is a direct member
 */
public record Role(
    @Nullable String id,
    String name,
    boolean isSuperuser,
    boolean canLogin,
    @Nullable ScramVerifier verifier,
    List<String> groupNames)
    implements CatalogObject {
  public static final Keyspace<Role> KEYSPACE = new Keyspace<>("roles", Role.class);

  /** The grantee that stands for every role. */
  public static final String PUBLIC = "public";

  /** The members of this role log in through the LDAP directory, if there is one. */
  public static final String DIRECTORY_USERS = "ldap_users";

  /** Returns the role, or throws 42704. */
  public static Role getRole(MetadataView view, String name) {
    return view.get(KEYSPACE, name)
        .orElseThrow(() ->
            new QueryException(
                SqlState.UNDEFINED_OBJECT, "role \"%s\" does not exist".formatted(name)));
  }

  /** Returns null if the role does not exist, or was stored without an id. */
  public static @Nullable String findId(MetadataView view, String name) {
    return view.get(KEYSPACE, name).map(Role::id).orElse(null);
  }

  public Role withGroupNames(List<String> names) {
    return new Role(id, name, isSuperuser, canLogin, verifier, names);
  }

  /** Returns whether this role was dropped, even if another one has its name now. */
  public boolean isDropped(MetadataView view) {
    return view.get(KEYSPACE, name).filter(current -> Objects.equals(current.id, id)).isEmpty();
  }

  /** Throws 42501 if this role {@linkplain #isDropped was dropped}. */
  public void checkNotDropped(MetadataView view) {
    if (isDropped(view)) {
      throw new QueryException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "role \"%s\" of this session was dropped".formatted(name));
    }
  }
}
