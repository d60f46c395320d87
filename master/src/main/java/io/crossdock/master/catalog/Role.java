package io.crossdock.master.catalog;

import io.crossdock.master.metadata.Keyspace;
import io.crossdock.master.metadata.MetadataView;
import io.crossdock.master.session.ScramVerifier;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A database user or group.
 *
 * @param verifier null if the role has no password, so that it cannot log in
 * @param groupNames the roles of which this one is a direct member
 */
public record Role(
    String name,
    boolean isSuperuser,
    boolean canLogin,
    @Nullable ScramVerifier verifier,
    List<String> groupNames) {
  public static final Keyspace<Role> KEYSPACE = new Keyspace<>("roles", Role.class);

  /** The grantee that stands for every role. */
  public static final String PUBLIC = "public";

  /** Returns the role, or throws 42704. */
  public static Role getRole(MetadataView view, String name) {
    return view.get(KEYSPACE, name)
        .orElseThrow(() ->
            new QueryException(
                SqlState.UNDEFINED_OBJECT, "role \"%s\" does not exist".formatted(name)));
  }

  public Role withGroupNames(List<String> names) {
    return new Role(name, isSuperuser, canLogin, verifier, names);
  }
}
