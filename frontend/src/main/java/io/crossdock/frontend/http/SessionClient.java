package io.crossdock.frontend.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.StringPreparation;
import io.crossdock.master.history.AuditEvent;
import io.crossdock.master.result.ResultColumn;
import io.crossdock.master.result.StatementResult;
import io.crossdock.master.session.LdapDirectory;
import io.crossdock.master.session.Session;
import io.crossdock.master.session.SessionFactory;
import io.crossdock.metastore.catalog.ScramVerifier;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.text.ValueText;
import java.security.MessageDigest;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the statements of one HTTP request in a session of its user, with that user's privileges.
 */
final class SessionClient implements AutoCloseable {
  private static final String BASIC_PREFIX = "Basic ";

  /** Overrides the settings of the role on which a reply would depend. */
  private static final Map<String, String> SESSION_SETTINGS =
      Map.of(
          "application_name",
          "crossdock http",
          "client_min_messages",
          "notice",
          "default_transaction_read_only",
          "off",
          "default_transaction_isolation",
          "read committed");

  private final String userName;
  private final Supplier<Session> sessionOpener;
  private @Nullable Session session;

  private SessionClient(String userName, Supplier<Session> sessionOpener) {
    this.userName = userName;
    this.sessionOpener = sessionOpener;
  }

  /**
   * A browser requests the UI's files concurrently, so they must not count towards a CONNECTION
   * LIMIT.
   */
  private Session getSession() {
    if (session == null) {
      session = sessionOpener.get();
    }
    return session;
  }

  String getUserName() {
    return userName;
  }

  /** Returns nothing unless {@code authorization} is a Basic header with a valid password. */
  static Optional<SessionClient> logIn(
      SessionFactory sessionFactory, String clientAddress, @Nullable String authorization) {
    if (authorization == null
        || !authorization.regionMatches(true, 0, BASIC_PREFIX, 0, BASIC_PREFIX.length())) {
      return Optional.empty();
    }
    try {
      String[] credentials =
          new String(
                  Base64.getDecoder().decode(authorization.substring(BASIC_PREFIX.length())), UTF_8)
              .split(":", 2);
      Optional<SessionClient> client =
          credentials.length == 2
              ? verifyPassword(sessionFactory, credentials[0], credentials[1])
                  .map(opener -> new SessionClient(credentials[0], opener))
              : Optional.empty();
      sessionFactory.recordLogin(
          AuditEvent.Kind.HTTP_LOGIN,
          credentials.length == 2 ? credentials[0] : "",
          clientAddress,
          client.isPresent() ? null : SqlState.INVALID_PASSWORD);
      return client;
    } catch (IllegalArgumentException exception) {
      return Optional.empty(); // The header is not Base64, or the password is empty.
    }
  }

  /** Returns the opener of a session if the password is valid. */
  private static Optional<Supplier<Session>> verifyPassword(
      SessionFactory sessionFactory, String userName, String password) {
    Optional<LdapDirectory> directory = sessionFactory.findDirectory(userName);
    return directory.isPresent()
        ? directory
            .filter(server -> server.acceptsPassword(userName, password))
            .map(_ -> () -> sessionFactory.openSession(userName, null, SESSION_SETTINGS))
        : sessionFactory
            .findScramVerifier(userName)
            .filter(verifier -> matchesPassword(verifier, password))
            .map(
                verifier -> () -> sessionFactory.openSession(userName, verifier, SESSION_SETTINGS));
  }

  private static boolean matchesPassword(ScramVerifier verifier, String password) {
    // An earlier release can have stored a higher count.
    if (verifier.iterationCount() > ScramVerifier.MAX_ITERATION_COUNT) {
      return false;
    }
    ScramMechanism mechanism = ScramMechanism.SCRAM_SHA_256;
    byte[] saltedPassword =
        ScramFunctions.saltedPassword(
            mechanism,
            StringPreparation.POSTGRESQL_PREPARATION,
            password.toCharArray(),
            verifier.salt(),
            verifier.iterationCount());
    return MessageDigest.isEqual(
        ScramFunctions.serverKey(mechanism, saltedPassword), verifier.serverKey());
  }

  /**
   * Returns all rows of a system table, by column name. The master evaluates this query itself, so
   * it needs no worker and does not appear in {@code system.jobs}.
   */
  List<Map<String, @Nullable Object>> readSystemTable(String tableName) {
    return queryRows("SELECT * FROM system." + tableName);
  }

  Map<String, @Nullable Object> readUser() {
    return queryRows(
            "SELECT role_name AS name, is_superuser FROM pg_catalog.crossdock_roles WHERE role_name = current_user")
        .getFirst();
  }

  private List<Map<String, @Nullable Object>> queryRows(String sql) {
    List<Map<String, @Nullable Object>> rows = new ArrayList<>();
    try (StatementResult result = getSession().execute(getSession().parse(sql).getFirst())) {
      List<ResultColumn> columns = requireNonNull(result.getColumns());
      for (RowBatch batch = result.readBatch(); batch != null; batch = result.readBatch()) {
        for (int row = 0; row < batch.rowCount(); row++) {
          Map<String, @Nullable Object> values = new LinkedHashMap<>();
          for (int index = 0; index < columns.size(); index++) {
            values.put(columns.get(index).name(), readValue(batch.getColumn(index), row));
          }
          rows.add(values);
        }
      }
    }
    getSession().sync();
    return rows;
  }

  private static @Nullable Object readValue(ColumnVector column, int row) {
    if (column.isNull(row)) {
      return null;
    }
    return switch (column.getType().kind()) {
      case BOOLEAN -> column.getBoolean(row);
      case SMALLINT, INTEGER, BIGINT -> column.getLong(row);
      case REAL, DOUBLE -> column.getDouble(row);
      case TIMESTAMPTZ -> Instant.EPOCH.plus(column.getLong(row), ChronoUnit.MICROS);
      default -> ValueText.format(column, row, ZoneOffset.UTC);
    };
  }

  /**
   * Cancels the durable job with this name, or the session job with this id. Returns the reason if
   * there was nothing to cancel.
   */
  Optional<String> cancelJob(String nameOrId) {
    getSession()
        .execute(
            getSession().parse("CANCEL JOB \"" + nameOrId.replace("\"", "\"\"") + "\"").getFirst())
        .close();
    getSession().sync();
    return getSession().drainNotices().stream().findFirst();
  }

  @Override
  public void close() {
    if (session != null) {
      session.close();
    }
  }
}
