package io.crossdock.cli.node;

import io.crossdock.cli.command.CommandException;
import io.crossdock.frontend.http.MasterHealth;
import io.crossdock.frontend.http.WebServer;
import io.crossdock.frontend.postgres.PostgresServer;
import io.crossdock.master.MasterOptions;
import io.crossdock.master.MasterServer;
import io.crossdock.master.catalog.ExternalCatalog;
import io.crossdock.metadata.MasterConfig;
import io.crossdock.metadata.MasterConfig.AdmissionLimits;
import io.crossdock.metadata.MasterConfig.StartupMode;
import io.crossdock.rpc.NodeAddress;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a master with its PostgreSQL and HTTP frontends until it fails or receives a signal. */
@Command(
    name = "master",
    description = "Run one master in the foreground.",
    defaultValueProvider = NodeSettingsProvider.class)
public final class MasterCommand implements Callable<Integer> {
  @Mixin private NodeOptions node;
  @Mixin private LdapOptions ldap;

  @Option(
      names = "--warehouse",
      required = true,
      paramLabel = "LOCATION",
      description = "The directory or s3:// URL below which tables are created.")
  private String warehouseLocation;

  @Option(
      names = "--listen-host",
      paramLabel = "HOST",
      defaultValue = "127.0.0.1",
      description = "The address of the SQL and HTTP ports (default: 127.0.0.1).")
  private String listenHost;

  @Option(
      names = "--sql-port",
      paramLabel = "PORT",
      defaultValue = "5432",
      description = "Default: 5432.")
  private int sqlPort;

  @Option(
      names = "--http-port",
      paramLabel = "PORT",
      defaultValue = "8080",
      description = "Default: 8080.")
  private int httpPort;

  @Option(
      names = "--max-connections",
      paramLabel = "N",
      defaultValue = "1000",
      description = "SQL connections of this master (default: 1000).")
  private int maxConnectionCount;

  @Option(
      names = "--admin-user",
      paramLabel = "NAME",
      defaultValue = "admin",
      description = "The superuser of a new cluster (default: admin).")
  private String adminUser;

  @Option(
      names = "--admin-password-file",
      required = true,
      paramLabel = "FILE",
      description = "That user's initial password.")
  private Path adminPasswordFile;

  @Option(
      names = "--startup-mode",
      paramLabel = "MODE",
      defaultValue = "join",
      description =
          "join (default); create_cluster, for the first start; trust_local_log, which can lose acknowledged writes.")
  private StartupMode startupMode;

  @Option(
      names = "--restore-from",
      paramLabel = "LOCATION",
      description =
          "Fill a new cluster from the latest backup at this location, or from this manifest.")
  private @Nullable String restoreLocation;

  @Option(
      names = "--max-running-queries",
      paramLabel = "N",
      description = "Interactive queries that run at a time.")
  private int maxRunningQueries = AdmissionLimits.DEFAULT.maxRunningQueries();

  @Option(
      names = "--max-running-batch-jobs",
      paramLabel = "N",
      description = "Batch jobs that run at a time.")
  private int maxRunningBatchJobs = AdmissionLimits.DEFAULT.maxRunningBatchJobs();

  @Option(
      names = "--max-queued-jobs",
      paramLabel = "N",
      description = "Jobs that wait before more are refused.")
  private int maxQueuedJobs = AdmissionLimits.DEFAULT.maxQueuedJobs();

  @Option(
      names = "--iceberg-reader-lease-seconds",
      paramLabel = "N",
      description =
          "How long files are kept for an engine that has loaded a table from the REST catalog.")
  private int readerLeaseSeconds = 900;

  @Option(
      names = "--drain-timeout-seconds",
      paramLabel = "N",
      description =
          "How long statements and transactions may continue after SIGTERM (default: 60).")
  private int drainTimeoutSeconds = 60;

  @Option(
      names = "--query-history-days",
      paramLabel = "N",
      description = "The retention of system.query_history; 0 records nothing (default: 7).")
  private int queryHistoryDays = (int) MasterOptions.DEFAULT.queryHistoryRetention().toDays();

  @Option(
      names = "--audit-log-days",
      paramLabel = "N",
      description = "The retention of system.audit_log; 0 records nothing (default: 90).")
  private int auditLogDays = (int) MasterOptions.DEFAULT.auditLogRetention().toDays();

  @Option(
      names = "--planner-warm-up",
      arity = "1",
      paramLabel = "true|false",
      description = "Plan sample queries at the start, to compile the planner (default: true).")
  private boolean isPlannerWarmUpEnabled = true;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Logger logger = LoggerFactory.getLogger(MasterCommand.class);
    NodeAddress localAddress = node.parseMasterAddresses().get(node.name);
    if (localAddress == null) {
      throw new CommandException("--masters has no entry for --name " + node.name);
    }
    checkMinimum("--max-running-queries", maxRunningQueries, 1);
    checkMinimum("--max-running-batch-jobs", maxRunningBatchJobs, 1);
    checkMinimum("--query-history-days", queryHistoryDays, 0);
    checkMinimum("--audit-log-days", auditLogDays, 0);
    checkMinimum("--max-connections", maxConnectionCount, 1);
    checkMinimum("--max-queued-jobs", maxQueuedJobs, 0);
    checkMinimum("--iceberg-reader-lease-seconds", readerLeaseSeconds, 0);
    checkMinimum("--drain-timeout-seconds", drainTimeoutSeconds, 0);
    node.checkListenHost(localAddress.host());
    SSLContext tlsContext = node.tls.createContext();
    node.checkListenHost(listenHost);
    if (isPlannerWarmUpEnabled) {
      MasterServer.startPlannerWarmUp();
    }
    MasterServer master =
        MasterServer.start(
            new MasterConfig(
                node.name,
                node.parseMasterAddresses(),
                node.createDataDirectory(),
                resolveLocation(warehouseLocation),
                node.readS3Config(),
                node.readNodeSecret(),
                adminUser,
                NodeOptions.readSecret(adminPasswordFile),
                startupMode,
                new AdmissionLimits(maxRunningQueries, maxRunningBatchJobs, maxQueuedJobs),
                tlsContext),
            new MasterOptions(
                restoreLocation == null ? null : resolveLocation(restoreLocation),
                Duration.ofDays(queryHistoryDays),
                Duration.ofDays(auditLogDays),
                ldap.createDirectory(node)));
    CompletableFuture<Integer> signalExitCode = StopSignals.installHandlers();
    PostgresServer postgresServer =
        PostgresServer.start(
            new InetSocketAddress(listenHost, sqlPort),
            tlsContext,
            master.getSessionFactory(),
            master::waitForLeader,
            maxConnectionCount);
    Supplier<MasterHealth> healthSupplier =
        () ->
            new MasterHealth(
                master.isReady() && !postgresServer.isDraining(), master.listWorkerIncarnations());
    ExternalCatalog externalCatalog =
        master.getSessionFactory().openExternalCatalog(Duration.ofSeconds(readerLeaseSeconds));
    WebServer webServer =
        WebServer.start(
            new InetSocketAddress(listenHost, httpPort),
            tlsContext,
            master.getSessionFactory(),
            externalCatalog,
            healthSupplier);
    master.setHttpPort(httpPort);
    try (master;
        postgresServer;
        externalCatalog;
        webServer) {
      logger.info(
          "{} listens on {}: SQL port {}, HTTP port {}", node.name, listenHost, sqlPort, httpPort);
      CompletableFuture.anyOf(signalExitCode, master.getFailureFuture()).join();
      if (master.getFailureFuture().isDone()) {
        logger.error("{} stops: {}", node.name, master.getFailureFuture().join().getMessage());
        return 1;
      }
      postgresServer.drainSessions(Duration.ofSeconds(drainTimeoutSeconds));
      return signalExitCode.join();
    }
  }

  private static void checkMinimum(String optionName, int value, int minimum) {
    if (value < minimum) {
      throw new CommandException(
          "%s is %d, but must be at least %d".formatted(optionName, value, minimum));
    }
  }

  /** Returns a URL unchanged, and makes a path absolute. */
  public static String resolveLocation(String location) {
    return location.matches("\\w+:.*") ? location : Path.of(location).toAbsolutePath().toString();
  }
}
