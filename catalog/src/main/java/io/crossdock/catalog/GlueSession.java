package io.crossdock.catalog;

import io.crossdock.vector.QueryException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.BaseMetastoreTableOperations;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.CommitStateUnknownException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.services.glue.GlueClient;
import software.amazon.awssdk.services.glue.GlueClientBuilder;
import software.amazon.awssdk.services.glue.model.ConcurrentModificationException;
import software.amazon.awssdk.services.glue.model.Database;
import software.amazon.awssdk.services.glue.model.EntityNotFoundException;
import software.amazon.awssdk.services.glue.model.GetDatabasesResponse;
import software.amazon.awssdk.services.glue.model.InternalServiceException;
import software.amazon.awssdk.services.glue.model.OperationTimeoutException;
import software.amazon.awssdk.services.glue.model.Table;
import software.amazon.awssdk.services.glue.model.TableInput;

/** An AWS Glue Data Catalog. A table's parameter has the location of its current metadata file. */
final class GlueSession implements CatalogSession {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);

  private final GlueClient reader;

  /** Repeats no request: the repetition of an applied update would look like a conflict. */
  private final GlueClient writer;

  private final @Nullable String catalogId;
  private final FileIO fileIo;

  GlueSession(Map<String, String> properties, FileIO fileIo) {
    this.fileIo = fileIo;
    catalogId = properties.get("catalog-id");
    reader = createClient(properties, AwsRetryStrategy.standardRetryStrategy());
    writer = createClient(properties, AwsRetryStrategy.doNotRetry());
  }

  private static GlueClient createClient(Map<String, String> properties, RetryStrategy retries) {
    GlueClientBuilder builder =
        GlueClient.builder()
            .httpClientBuilder(UrlConnectionHttpClient.builder())
            .region(Region.of(properties.get("region")))
            .overrideConfiguration(
                override -> override.retryStrategy(retries).apiCallTimeout(REQUEST_TIMEOUT));
    if (properties.containsKey("uri")) {
      builder.endpointOverride(URI.create(properties.get("uri")));
    }
    if (properties.containsKey("access-key-id")) {
      builder.credentialsProvider(
          StaticCredentialsProvider.create(
              AwsBasicCredentials.create(
                  properties.get("access-key-id"), properties.get("secret-access-key"))));
    }
    return builder.build();
  }

  @Override
  public org.apache.iceberg.Table loadTable(String namespace, String name) {
    Operations operations = new Operations(namespace, name);
    var _ = operations.current();
    return new BaseTable(operations, operations.tableName());
  }

  @Override
  public Map<String, List<String>> listTables() {
    Map<String, List<String>> names = new TreeMap<>();
    for (GetDatabasesResponse page :
        reader.getDatabasesPaginator(request -> request.catalogId(catalogId))) {
      for (Database database : page.databaseList()) {
        names.put(
            database.name(),
            reader
                .getTablesPaginator(
                    request -> request.catalogId(catalogId).databaseName(database.name()))
                .stream()
                .flatMap(tables -> tables.tableList().stream())
                .filter(GlueSession::isIcebergTable)
                .map(Table::name)
                .toList());
      }
    }
    return names;
  }

  private static boolean isIcebergTable(Table table) {
    return BaseMetastoreTableOperations.ICEBERG_TABLE_TYPE_VALUE.equalsIgnoreCase(
        table.parameters().get(BaseMetastoreTableOperations.TABLE_TYPE_PROP));
  }

  @Override
  public void close() {
    reader.close();
    writer.close();
  }

  private final class Operations extends BaseMetastoreTableOperations {
    private final String databaseName;
    private final String name;

    Operations(String databaseName, String name) {
      this.databaseName = databaseName;
      this.name = name;
    }

    @Override
    protected String tableName() {
      return databaseName + "." + name;
    }

    @Override
    public FileIO io() {
      return fileIo;
    }

    private Table requestTable() {
      try {
        Table table =
            reader
                .getTable(
                    request -> request.catalogId(catalogId).databaseName(databaseName).name(name))
                .table();
        if (!isIcebergTable(table)) {
          throw QueryException.createUnsupported("a table of Glue that is not an Iceberg table");
        }
        return table;
      } catch (EntityNotFoundException failure) {
        throw new NoSuchTableException(failure, "table %s does not exist", tableName());
      }
    }

    @Override
    protected void doRefresh() {
      // The blob store retries its own requests.
      refreshFromMetadataLocation(
          requestTable().parameters().get(METADATA_LOCATION_PROP), /* numRetries= */ 0);
    }

    /** Glue refuses the update if the table no longer has the version id that was read. */
    @Override
    protected void doCommit(TableMetadata base, TableMetadata metadata) {
      Table table = requestTable();
      if (!base.metadataFileLocation().equals(table.parameters().get(METADATA_LOCATION_PROP))) {
        throw new CommitFailedException("another commit has changed table %s", tableName());
      }
      String location = writeNewMetadataIfRequired(false, metadata);
      Map<String, String> parameters = new HashMap<>(table.parameters());
      parameters.put(METADATA_LOCATION_PROP, location);
      parameters.put(PREVIOUS_METADATA_LOCATION_PROP, base.metadataFileLocation());
      try {
        writer.updateTable(request ->
            request
                .catalogId(catalogId)
                .databaseName(databaseName)
                .versionId(table.versionId())
                .skipArchive(true)
                .tableInput(copyTable(table).parameters(parameters).build()));
      } catch (SdkException failure) {
        if (failure instanceof AwsServiceException refusal
            && refusal.statusCode() < HttpURLConnection.HTTP_INTERNAL_ERROR
            && !(refusal instanceof OperationTimeoutException
                || refusal instanceof InternalServiceException)) {
          fileIo.deleteFile(location);
          throw refusal instanceof ConcurrentModificationException
                  || refusal.isThrottlingException()
              ? new CommitFailedException(refusal, "Glue has refused the commit")
              : refusal;
        } else if (checkCommitStatus(location, metadata) != CommitStatus.SUCCESS) {
          throw new CommitStateUnknownException(failure);
        }
      }
    }

    /** An update replaces all attributes of the table. */
    private static TableInput.Builder copyTable(Table table) {
      return TableInput.builder()
          .name(table.name())
          .description(table.description())
          .owner(table.owner())
          .retention(table.retention())
          .tableType(table.tableType())
          .storageDescriptor(table.storageDescriptor())
          .partitionKeys(table.partitionKeys());
    }
  }
}
