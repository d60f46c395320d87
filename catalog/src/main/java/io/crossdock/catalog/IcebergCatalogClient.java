package io.crossdock.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import com.google.common.base.Throwables;
import com.google.common.hash.Hashing;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.exceptions.CleanableFailure;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.CommitStateUnknownException;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.exceptions.NotAuthorizedException;
import org.apache.iceberg.exceptions.RESTException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.util.LocationUtil;

/** Another system's Iceberg catalog. Thread-safe; every method blocks. */
public final class IcebergCatalogClient {
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

  private record Key(MetadataFiles files, String name, Map<String, String> properties) {}

  private static final Cache<Key, CatalogSession> SESSIONS =
      Caffeine.newBuilder()
          .expireAfterAccess(IDLE_TIMEOUT)
          .scheduler(Scheduler.systemScheduler())
          .<Key, CatalogSession>removalListener(
              (_, session, _) -> closeSession(requireNonNull(session)))
          .build();

  private final TableStore store;
  private final Key key;

  /** {@code properties} are the catalog's options, with hyphens and with plaintext credentials. */
  public IcebergCatalogClient(TableStore store, String name, Map<String, String> properties) {
    this.store = store;
    key = new Key(store.getMetadataFiles(), name, Map.copyOf(properties));
  }

  /**
   * The current version of a table.
   *
   * @param metadataLocation see {@link ScanSource.IcebergTable#FOREIGN_PREFIX}
   * @param dataDirectory for new files. A catalog can give each load its own
   */
  public record Version(String metadataLocation, String dataDirectory) {}

  public Optional<Version> findVersion(String namespace, String name) {
    return callCatalog(catalog -> {
      try {
        TableMetadata metadata = getMetadata(catalog.loadTable(namespace, name));
        long versionId =
            Hashing.murmur3_128()
                .hashUnencodedChars(metadata.uuid() + "@" + metadata.lastUpdatedMillis())
                .asLong();
        return Optional.of(
            new Version(
                "%s%x:%s"
                    .formatted(
                        ScanSource.IcebergTable.FOREIGN_PREFIX,
                        versionId,
                        metadata.metadataFileLocation()),
                LocationUtil.stripTrailingSlash(
                    metadata.property(
                        TableProperties.WRITE_DATA_LOCATION, metadata.location() + "/data"))));
      } catch (NoSuchTableException | NoSuchNamespaceException ignored) {
        return Optional.empty();
      }
    });
  }

  /** Returns the names of the tables by namespace, whose levels are separated by dots. */
  public Map<String, List<String>> listTables() {
    return callCatalog(CatalogSession::listTables);
  }

  /**
   * Commits {@code files}, which were written for {@code version}, as one snapshot. Throws 40003 if
   * the outcome is unknown; after any other error, the table has none of them.
   */
  public void appendFiles(
      String namespace, String name, IcebergTable version, List<WrittenFile> files) {
    TableChange change = new TableChange(files, List.of(), List.of(), false, false, Map.of());
    store.checkFilesVisible(change);
    List<DataFile> dataFiles = new SnapshotWriter(version).convertFiles(change);
    var _ =
        callCatalog(catalog -> {
          Table table = catalog.loadTable(namespace, name);
          if (!Objects.equals(getMetadata(table).uuid(), version.getMetadata().uuid())
              || table.schema().schemaId() != version.getMetadata().currentSchemaId()) {
            throw new CommitFailedException("the table was replaced, or its columns were changed");
          }
          AppendFiles append = table.newAppend();
          dataFiles.forEach(append::appendFile);
          try {
            SnapshotWriter.commitUpdate(append);
          } catch (RESTException failure) {
            // Without a reply, the request can have been applied.
            throw failure instanceof CleanableFailure
                ? failure
                : new CommitStateUnknownException(failure);
          }
          return true;
        });
  }

  private static TableMetadata getMetadata(Table table) {
    return ((HasTableOperations) table).operations().current();
  }

  private <T> T callCatalog(Function<CatalogSession, T> call) {
    try {
      return call.apply(SESSIONS.get(key, _ -> openSession()));
    } catch (QueryException failure) {
      throw failure;
    } catch (RuntimeException failure) {
      if (failure instanceof NotAuthorizedException) {
        // The next statement logs in again.
        SESSIONS.invalidate(key);
      }
      throw translateFailure(failure);
    }
  }

  /** The result has no cause, because a server's message can quote the credentials. */
  private QueryException translateFailure(RuntimeException failure) {
    Throwable cause = Throwables.getRootCause(failure);
    String message = failure.getMessage() + (cause.equals(failure) ? "" : ": " + cause);
    for (String property : List.of("credential", "token", "secret-access-key")) {
      String secret = key.properties().getOrDefault(property, "");
      secret = secret.substring(secret.indexOf(':') + 1);
      if (!secret.isEmpty()) {
        message = message.replace(secret, "...").replace(URLEncoder.encode(secret, UTF_8), "...");
      }
    }
    return switch (failure) {
      case CommitStateUnknownException _ ->
          new QueryException(
              SqlState.STATEMENT_COMPLETION_UNKNOWN,
              "catalog \"%s\" may or may not have committed the rows: %s"
                  .formatted(key.name(), message));
      case CommitFailedException _ ->
          new QueryException(
              SqlState.SERIALIZATION_FAILURE,
              "could not commit to catalog \"%s\": %s".formatted(key.name(), message));
      default ->
          new QueryException(
              SqlState.SYSTEM_ERROR, "catalog \"%s\" failed: %s".formatted(key.name(), message));
    };
  }

  private CatalogSession openSession() {
    FileIO fileIo = new DurableFileIo(store);
    try {
      return "glue".equalsIgnoreCase(key.properties().get("type"))
          ? new GlueSession(key.properties(), fileIo)
          : new RestSession(key.name(), key.properties(), fileIo);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static void closeSession(CatalogSession session) {
    try {
      session.close();
    } catch (IOException _) {
      // Only idle connections remain.
    }
  }

  /** Writes each manifest at once, because the catalog's commit follows without a flush. */
  private static final class DurableFileIo extends StagedFileIo {
    private final transient TableStore store;

    DurableFileIo(TableStore store) {
      super(store.getMetadataFiles());
      this.store = store;
    }

    @Override
    void stageFile(String location, byte[] bytes) {
      store.getMetadataFiles().writeFiles(Map.of(location, bytes));
    }

    /** Iceberg deletes the manifests of its failed attempts. */
    @Override
    public void deleteFile(String location) {
      try {
        store.getBlobStore().delete(location);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }
}
