package io.crossdock.master.session;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import io.crossdock.master.catalog.ExternalCatalog;
import io.crossdock.master.history.AuditEvent;
import io.crossdock.master.statement.query.StatementServices;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.access.AccessControl;
import io.crossdock.metastore.catalog.Role;
import io.crossdock.metastore.catalog.RoleOptions;
import io.crossdock.metastore.catalog.ScramVerifier;
import io.crossdock.metastore.settings.SessionSettings;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Opens sessions on this master. */
public final class MasterSessionFactory implements SessionFactory {
  private final StatementServices services;
  private final BooleanSupplier isReady;
  private final @Nullable LdapDirectory directory;
  private final GroupCommitter groupCommitter;
  private final SetMultimap<String, Session> sessionsByUserName =
      Multimaps.synchronizedSetMultimap(HashMultimap.create());

  public MasterSessionFactory(
      StatementServices services, BooleanSupplier isReady, @Nullable LdapDirectory directory) {
    this.directory = directory;
    this.services = services;
    this.isReady = isReady;
    groupCommitter = new GroupCommitter(services);
  }

  @Override
  public Optional<ScramVerifier> findScramVerifier(String userName) {
    if (!isReady.getAsBoolean()) {
      // A quick refusal lets a client with several hosts try the next one.
      throw new QueryException(
          SqlState.CANNOT_CONNECT_NOW,
          "master %s has not joined a quorum".formatted(services.masters().getLocalName()));
    }
    return services
        .context()
        .log()
        .readSnapshot()
        .get(Role.KEYSPACE, userName)
        .filter(Role::canLogin)
        .map(Role::verifier);
  }

  @Override
  public Optional<LdapDirectory> findDirectory(String userName) {
    return Optional.ofNullable(directory)
        .filter(_ ->
            isReady.getAsBoolean()
                && usesDirectory(services.context().log().readSnapshot(), userName));
  }

  private static boolean usesDirectory(MetadataView view, String userName) {
    return view.get(Role.KEYSPACE, userName).filter(Role::canLogin).isPresent()
        && new AccessControl(view, userName).isMemberOf(Role.DIRECTORY_USERS);
  }

  @Override
  public Session openSession(
      String userName, @Nullable ScramVerifier verifier, Map<String, String> startupParameters) {
    String database = startupParameters.getOrDefault("database", DATABASE_NAME);
    if (!database.equals(DATABASE_NAME)) {
      throw new QueryException(
          SqlState.INVALID_CATALOG_NAME,
          "database \"%s\" does not exist; the only database is \"%s\""
              .formatted(database, DATABASE_NAME));
    }
    Role user =
        services
            .context()
            .log()
            .getLocalSnapshot()
            .get(Role.KEYSPACE, userName)
            .filter(role ->
                verifier == null
                    ? usesDirectory(services.context().log().getLocalSnapshot(), userName)
                    : role.canLogin()
                        && role.verifier() != null
                        && Arrays.equals(role.verifier().storedKey(), verifier.storedKey()))
            .orElseThrow(() ->
                new QueryException(
                    SqlState.INVALID_PASSWORD,
                    "role \"%s\" was changed during the login".formatted(userName)));
    RoleOptions options =
        RoleOptions.getOptions(services.context().log().getLocalSnapshot(), userName);
    Session session =
        new MasterSession(
            services,
            groupCommitter,
            user,
            new SessionSettings(options.settings()).withStartupParameters(startupParameters),
            closed -> sessionsByUserName.remove(userName, closed));
    synchronized (sessionsByUserName) {
      if (!user.isSuperuser()
          && options.connectionLimit() >= 0
          && sessionsByUserName.get(userName).size() >= options.connectionLimit()) {
        throw new QueryException(
            SqlState.TOO_MANY_CONNECTIONS,
            "too many connections for role \"%s\": its CONNECTION LIMIT is %d"
                .formatted(userName, options.connectionLimit()));
      }
      sessionsByUserName.put(userName, session);
    }
    return session;
  }

  @Override
  public void recordLogin(
      AuditEvent.Kind kind, String userName, String clientAddress, @Nullable SqlState failure) {
    services.history().recordEvent(kind, userName, clientAddress, null, failure);
  }

  @Override
  public ExternalCatalog openExternalCatalog(Duration leaseDuration) {
    return new ExternalCatalog(services, leaseDuration);
  }
}
