package io.crossdock.metastore.catalog;

import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MetadataView;
import java.util.Map;

/**
 * What applies to a role's sessions when they log in.
 *
 * @param connectionLimit the maximum number of sessions on each master; -1 for no limit
 * @param settings the initial values of session settings, by canonical name
 */
public record RoleOptions(int connectionLimit, Map<String, String> settings) {
  public static final Keyspace<RoleOptions> KEYSPACE =
      new Keyspace<>("role_options", RoleOptions.class);

  private static final RoleOptions DEFAULTS = new RoleOptions(-1, Map.of());

  public static RoleOptions getOptions(MetadataView view, String roleName) {
    return view.get(KEYSPACE, roleName).orElse(DEFAULTS);
  }
}
