package io.crossdock.metastore.warehouse;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crossdock.catalog.FileLocations;
import io.crossdock.metadata.ClusterId;
import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MasterConfig;
import io.crossdock.metadata.MasterThreads;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metadata.PeriodicTask;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.rpc.RecordCodec;
import io.crossdock.storage.BlobInfo;
import io.crossdock.storage.BlobLocations;
import io.crossdock.storage.BlobStore;
import io.crossdock.vector.QueryException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a copy of a cluster, and any other cluster, from writing and deleting in its warehouse.
 * Each master stores a claim there when it starts, and stops if it contradicts the existing claims.
 * A renewal makes every earlier copy of the log contradict the claim. A master renews before it
 * acknowledges a commit or deletes files, and the leader also periodically. A restore replaces the
 * claims together with the log, so it passes.
 *
 * <p>A copy that is newer than the last renewal waits for the {@link TakeoverDelay}. An original
 * that was suspended for that long has lost its {@link WarehouseLease}. Without a lease, a master
 * relies on the copy's {@link TakeoverIntent}.
 */
public final class WarehouseOwnership implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WarehouseOwnership.class);
  static final Keyspace<Generation> GENERATIONS =
      new Keyspace<>("claim_generation", Generation.class);
  private static final String ID_KEY = "id";
  private static final String CLAIM_DIRECTORY_NAME = "_owner";
  private static final String CLAIM_SUFFIX = ".claim";
  private static final Pattern GENERATION_FILE = Pattern.compile("/(\\d{1,18})\\.generation$");
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(10);

  /** Limits how often the renewals for commits read the claims. */
  private static final Duration MIN_CHECK_INTERVAL = Duration.ofSeconds(4);

  /** A versioned bucket keeps each renewal, and S3 throttles a key that has millions. */
  private static final int MAX_CLAIM_VERSION_COUNT = 6;

  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

  /**
   * How often a master gives another one time to store a claim, or to accept an older log with
   * TRUST_LOCAL_LOG.
   */
  private static final int MAX_POSTPONEMENT_COUNT = 10;

  /** The number of tables whose metadata files a starting master looks up concurrently. */
  private static final int TABLES_PER_CHECK = 64;

  /** Exceeds the number of generations that a copy can log without storing its claim. */
  private static final long FENCING_GENERATION_COUNT = 1_000_000;

  private interface BlobRequest<T> {
    T sendRequest(String location) throws IOException;
  }

  /** The warehouse is not this master's. Trying again does not help. */
  public static final class ForeignWarehouseException extends IOException {
    private ForeignWarehouseException(String message) {
      super(message);
    }
  }

  /**
   * Counts the claims and renewals of all masters. Unlike the log index, it does not advance with
   * the elections of a copy that is refused.
   *
   * @param hasMarker whether the warehouse is known to have the marker file
   */
  record Generation(long value, boolean hasMarker) {}

  /**
   * Where a master last started, and the index that its cluster's log had reached then.
   *
   * @param generation that of the last renewal; 0 in the claims of earlier releases
   * @param directoryId see {@link TakeoverDelay#readDirectoryId}; null in the claims of earlier
   *     releases
   */
  record Claim(
      ClusterId clusterId,
      String masterName,
      String host,
      String dataDirectory,
      long logIndex,
      long generation,
      @Nullable String directoryId) {
    Claim withGeneration(long value) {
      return new Claim(clusterId, masterName, host, dataDirectory, logIndex, value, directoryId);
    }
  }

  private final MasterConfig config;
  private final MetadataLog log;
  private final BlobStore blobStore;
  private final String claimDirectory;
  private final String ownClaimLocation;

  /** An empty file that stays when an operator deletes a claim. */
  private final String markerLocation;

  private final PeriodicTask renewal = new PeriodicTask();

  /**
   * Commits wait for renewals, but not for this: a slow store takes one request's time per file.
   */
  private final PeriodicTask cleanup = new PeriodicTask();

  private final AtomicReference<List<String>> supersededLocations =
      new AtomicReference<>(List.of());
  private final TakeoverDelay takeoverDelay;
  private final IntentExpiry intentExpiry;
  private final WarehouseLease lease;
  private final ClaimReserve reserve;

  /** Held during the write of a renewal, and permanently after {@link #close}. */
  private final Semaphore writePermit = new Semaphore(1);

  private volatile @Nullable Claim ownClaim;
  private int claimVersionCount;
  private int postponementCount;
  private boolean hasWrittenIntent;

  public WarehouseOwnership(
      MasterConfig config, MetadataLog log, BlobStore blobStore, LongSupplier nanoClock) {
    takeoverDelay = new TakeoverDelay(nanoClock);
    intentExpiry = new IntentExpiry(nanoClock);
    lease = new WarehouseLease(nanoClock, renewal::requestRun);
    this.config = config;
    this.log = log;
    this.blobStore = blobStore;
    claimDirectory = config.resolveInWarehouse(CLAIM_DIRECTORY_NAME);
    ownClaimLocation = claimDirectory + "/" + config.name() + CLAIM_SUFFIX;
    markerLocation = getMarkerLocation(config);
    reserve = new ClaimReserve(blobStore, claimDirectory);
  }

  /** Returns the file that distinguishes the warehouse from an empty mount point. */
  public static String getMarkerLocation(MasterConfig config) {
    return config.resolveInWarehouse(BlobLocations.WAREHOUSE_MARKER_PATH);
  }

  public WarehouseLease getLease() {
    return lease;
  }

  /**
   * Checks the claims and stores this master's. Call it before the master writes to the log or to
   * the warehouse.
   *
   * @param hasRegisteredPeer whether another master of this cluster has passed this check and still
   *     runs
   */
  public void claimWarehouse(BooleanSupplier hasRegisteredPeer) throws IOException {
    String directoryId = TakeoverDelay.readDirectoryId(config.dataDirectory());
    String intentLocation = claimDirectory + "/" + TakeoverIntent.getFileName(directoryId);
    try {
      while (!tryClaimWarehouse(directoryId, hasRegisteredPeer)) {
        reserve.runWrite(() -> blobStore.writeAll(intentLocation, new byte[0]));
        hasWrittenIntent = true;
      }
    } catch (ForeignWarehouseException e) {
      if (log.getLocalSnapshot()
              .get(TakeoverIntent.KEYSPACE, TakeoverIntent.getFileName(directoryId))
              .isEmpty()
          && blobStore.findInfo(intentLocation).isPresent()) {
        blobStore.deleteAll(List.of(intentLocation));
      }
      throw e;
    }
  }

  /** Returns false if the checks pass, but must be repeated after a {@link TakeoverIntent}. */
  private boolean tryClaimWarehouse(String directoryId, BooleanSupplier hasRegisteredPeer)
      throws IOException {
    WarehouseLease.CheckTime checkStart = lease.readClocks();
    // Another master can store a claim meanwhile, so the log is read second.
    List<BlobInfo> files = blobStore.list(claimDirectory);
    Map<String, Claim> claims = readClaims(files);
    MetadataSnapshot snapshot = log.readSnapshot();
    String host = config.getLocalAddress().host();
    String dataDirectory = config.dataDirectory().toRealPath().toString();
    checkLocation(snapshot);
    if (claims.isEmpty()) {
      checkContents(snapshot);
    }
    for (Map.Entry<String, Claim> entry : claims.entrySet()) {
      Claim claim = entry.getValue();
      if (!ClusterId.findId(snapshot).equals(Optional.of(claim.clusterId()))) {
        throw createRefusal("it belongs to another cluster", claimDirectory);
      } else if (claim.logIndex() > snapshot.getIndex()) {
        throw createRefusal(
            "it has been used at log index %d, but this log ends at %d and is an older copy"
                .formatted(claim.logIndex(), snapshot.getIndex()),
            claimDirectory);
      } else if (claim.masterName().equals(config.name())
          && !(claim.host().equals(host) && claim.dataDirectory().equals(dataDirectory))) {
        throw createRefusal(
            "it belongs to the master in %s on %s, of which %s on %s may be a copy"
                .formatted(claim.dataDirectory(), claim.host(), dataDirectory, host),
            entry.getKey());
      }
    }
    long claimedGeneration = getHighestGeneration(claims, files);
    long loggedGeneration = getGeneration(snapshot).value();
    if (claimedGeneration > loggedGeneration
        && config.startupMode() != MasterConfig.StartupMode.TRUST_LOCAL_LOG) {
      throw postponeRefusal(createOlderLogRefusal(loggedGeneration, claimedGeneration));
    } else if (claimedGeneration < loggedGeneration && !(claims.isEmpty() && hasMarker())) {
      checkTablesExist(snapshot);
    }
    if (mayBeCopy(claims, directoryId) && !hasWrittenIntent && !hasRegisteredPeer.getAsBoolean()) {
      if (takeoverDelay.hasEnded()) {
        return false;
      }
      throw new IOException(
          "%s was copied or restored, or its machine has rebooted. An original that still runs has %d s to renew its claim"
              .formatted(dataDirectory, TakeoverDelay.DELAY.toSeconds()));
    }

    // The write advances the log index beyond that of every earlier backup.
    long generation =
        log.updateAndGet(transaction -> {
          ClusterId.writeId(transaction);
          for (String name : TakeoverIntent.listUnloggedNames(files, transaction)) {
            // Deleted claims and TRUST_LOCAL_LOG both declare that no other owner runs.
            if (name.equals(TakeoverIntent.getFileName(directoryId))
                || claims.isEmpty()
                || config.startupMode() == MasterConfig.StartupMode.TRUST_LOCAL_LOG) {
              transaction.put(TakeoverIntent.KEYSPACE, name, new TakeoverIntent(config.name()));
            }
          }
          return advanceGeneration(transaction, claimedGeneration, false);
        });
    ClusterId clusterId = ClusterId.findId(log.getLocalSnapshot()).orElseThrow();
    Claim claim =
        new Claim(
            clusterId,
            config.name(),
            host,
            dataDirectory,
            log.getLocalSnapshot().getIndex(),
            generation,
            directoryId);
    if (files.stream().noneMatch(file -> file.location().equals(markerLocation))) {
      reserve.runWrite(() -> blobStore.writeAll(markerLocation, new byte[0]));
    }
    storeClaim(claim, claims.values());
    reserve.restoreFiles(files);
    ownClaim = claim;
    lease.extendLease(checkStart);
    return true;
  }

  /** A master whose stored claim still identifies it starts on a full warehouse too. */
  private void storeClaim(Claim claim, Collection<Claim> storedClaims) throws IOException {
    try {
      reserve.runWrite(() -> blobStore.replaceAll(ownClaimLocation, RecordCodec.encode(claim)));
    } catch (IOException e) {
      if (storedClaims.stream()
          .noneMatch(stored ->
              stored.masterName().equals(claim.masterName())
                  && Objects.equals(stored.directoryId(), claim.directoryId()))) {
        throw e;
      }
      LOGGER.warn("Cannot replace {}, so it is only renewed: {}", ownClaimLocation, e.getMessage());
      writeGenerationFile(claim.generation());
    }
  }

  /**
   * A delayed duplicate request cannot revert a new name, and an empty file needs no disk block.
   */
  private void writeGenerationFile(long generation) throws IOException {
    blobStore.writeAll(claimDirectory + "/" + generation + ".generation", new byte[0]);
  }

  private boolean mayBeCopy(Map<String, Claim> claims, String directoryId) {
    return config.startupMode() != MasterConfig.StartupMode.TRUST_LOCAL_LOG
        && claims.values().stream()
            .filter(claim -> claim.masterName().equals(config.name()))
            .anyMatch(
                claim -> claim.directoryId() != null && !claim.directoryId().equals(directoryId));
  }

  /**
   * Requires that {@link #claimWarehouse} has succeeded. {@code lossListener} must stop the master,
   * because a copy of its cluster has claimed the warehouse.
   */
  public void startRenewal(Consumer<ForeignWarehouseException> lossListener) {
    cleanup.start("warehouse-claim-cleanup", RENEWAL_INTERVAL, this::deleteSupersededFiles);
    renewal.start(
        "warehouse-claim-renewal",
        RENEWAL_INTERVAL,
        () -> {
          try {
            renewClaim();
          } catch (ForeignWarehouseException e) {
            lossListener.accept(e);
          } catch (IOException | QueryException e) {
            LOGGER.warn(
                "The renewal of {} failed and will be repeated: {}",
                ownClaimLocation,
                e.getMessage());
          }
        });
  }

  /** Checks the claims. On the leader, or if the lease requests it, also renews this master's. */
  void renewClaim() throws IOException {
    // The lookup precedes the check, so that it uses none of the lease's duration.
    boolean hasMarker = hasMarker();
    boolean isRequested = lease.isRenewalRequested();
    List<BlobInfo> files =
        isRequested && lease.wasCheckedWithin(MIN_CHECK_INTERVAL) ? List.of() : checkClaims();
    if (isRequested || log.isLeader()) {
      long logIndex = log.getLocalSnapshot().getIndex();
      boolean isStored = false;
      try {
        // A claim below an empty mount point would make the next start accept that directory.
        isStored = hasMarker && storeGeneration(logIndex, isRequested);
      } finally {
        lease.recordRenewal(logIndex, isStored);
      }
    }
    List<String> locations =
        findGenerationFiles(files).descendingMap().values().stream().skip(1).toList();
    if (!locations.isEmpty() && log.isLeader()) {
      supersededLocations.set(locations);
      cleanup.requestRun();
    }
    if (claimVersionCount >= MAX_CLAIM_VERSION_COUNT) {
      claimVersionCount = 0;
      blobStore.deleteOldVersions(ownClaimLocation);
    }
  }

  /** After a failure, the next check of the claims lists the files again. */
  private void deleteSupersededFiles() {
    List<String> locations = supersededLocations.getAndSet(List.of());
    try {
      if (!locations.isEmpty()) {
        blobStore.deleteAll(locations);
      }
    } catch (IOException e) {
      LOGGER.warn(
          "The deletion of superseded files in {} failed and will be repeated: {}",
          claimDirectory,
          e.getMessage());
    }
  }

  /** Returns the files of the claim directory. */
  private List<BlobInfo> checkClaims() throws IOException {
    WarehouseLease.CheckTime checkStart = lease.readClocks();
    List<BlobInfo> files = blobStore.list(claimDirectory);
    Map<String, Claim> claims = readClaims(files);
    long claimedGeneration = getHighestGeneration(claims, files);
    if (claimedGeneration > getGeneration(log.getLocalSnapshot()).value()) {
      checkGeneration(claimedGeneration);
    }
    try {
      expireIntents(files, claims.values(), checkStart.nanos());
    } catch (IOException e) {
      // The lease must outlast this, because only deletions free a full warehouse.
      LOGGER.warn("The removal of takeover files failed and will be repeated: {}", e.getMessage());
    }
    if (!lease.isValid()) {
      checkIntents(files);
    }
    lease.extendLease(checkStart);
    return files;
  }

  /** The read of {@code files} and {@code claims} started at {@code checkStartNanos}. */
  private void expireIntents(List<BlobInfo> files, Collection<Claim> claims, long checkStartNanos)
      throws IOException {
    List<String> names = TakeoverIntent.listUnloggedNames(files, log.getLocalSnapshot());
    boolean hasStoredClaim =
        claims.stream()
            .map(Claim::directoryId)
            .filter(Objects::nonNull)
            .map(TakeoverIntent::getFileName)
            .anyMatch(names::contains);
    switch (intentExpiry.getNextStep(hasStoredClaim ? List.of() : names, checkStartNanos)) {
      case NONE -> {}
      case FENCE -> {
        writeGenerationFile(
            log.updateAndGet(transaction ->
                advanceGeneration(
                    transaction,
                    getGeneration(transaction).value() + FENCING_GENERATION_COUNT,
                    false)));
        intentExpiry.recordFencing();
      }
      case DELETE -> {
        LOGGER.info("Deleting {} in {}, whose masters have stored no claim", names, claimDirectory);
        blobStore.deleteAll(names.stream().map(name -> claimDirectory + "/" + name).toList());
      }
    }
  }

  private void checkIntents(List<BlobInfo> files) throws IOException {
    List<String> names = TakeoverIntent.listUnloggedNames(files, log.getLocalSnapshot());
    if (!names.isEmpty()) {
      throw new IOException(
          "a copied or restored master is starting. If it will never run again, delete %s/%s"
              .formatted(claimDirectory, names.getFirst()));
    }
  }

  /**
   * Stores a generation that no log has before {@code logIndex}. Returns false if this master has
   * closed.
   */
  private boolean storeGeneration(long logIndex, boolean isRequested) throws IOException {
    // Reusing another master's generation keeps concurrent renewals from conflicting repeatedly.
    long generation =
        log.updateAndGet(transaction ->
            transaction.getSnapshot().getVersion(GENERATIONS.name(), ID_KEY) > logIndex
                ? getGeneration(transaction).value()
                : advanceGeneration(transaction, 0, true));
    if (!writePermit.tryAcquire()) {
      return false;
    }
    try {
      if (isRequested || !lease.isValid()) {
        writeGenerationFile(generation);
      } else {
        blobStore.writeAll(
            ownClaimLocation,
            RecordCodec.encode(requireNonNull(ownClaim).withGeneration(generation)));
        claimVersionCount++;
      }
    } finally {
      writePermit.release();
    }
    if (!lease.isValid()) {
      checkIntents(blobStore.list(claimDirectory));
    }
    return true;
  }

  private void checkGeneration(long claimedGeneration) throws ForeignWarehouseException {
    long loggedGeneration =
        log.updateAndGet(transaction -> {
          Generation logged = getGeneration(transaction);
          // Only a commit proves that the generation of a refused log was current.
          transaction.put(GENERATIONS, ID_KEY, logged);
          return logged.value();
        });
    if (loggedGeneration < claimedGeneration) {
      ForeignWarehouseException refusal =
          createOlderLogRefusal(loggedGeneration, claimedGeneration);
      lease.revokeLease(requireNonNull(refusal.getMessage()));
      throw refusal;
    }
  }

  private boolean hasMarker() throws IOException {
    return blobStore.findInfo(markerLocation).isPresent();
  }

  private static long getHighestGeneration(Map<String, Claim> claims, List<BlobInfo> files) {
    return Stream.concat(
            claims.values().stream().map(Claim::generation),
            findGenerationFiles(files).keySet().stream())
        .reduce(0L, Math::max);
  }

  /** Returns the locations of the generation files by their generation. */
  private static NavigableMap<Long, String> findGenerationFiles(List<BlobInfo> files) {
    NavigableMap<Long, String> locations = new TreeMap<>();
    for (BlobInfo file : files) {
      Matcher name = GENERATION_FILE.matcher(file.location());
      if (name.find()) {
        locations.put(Long.parseLong(name.group(1)), file.location());
      }
    }
    return locations;
  }

  private static Generation getGeneration(MetadataView view) {
    return view.get(GENERATIONS, ID_KEY).orElse(new Generation(0, false));
  }

  /**
   * Returns a new generation, which exceeds {@code minimum}. It is logged before a claim has it.
   */
  private static long advanceGeneration(
      MetadataTransaction transaction, long minimum, boolean hasMarker) {
    Generation previous = getGeneration(transaction);
    long value = Math.max(previous.value(), minimum) + 1;
    transaction.put(GENERATIONS, ID_KEY, new Generation(value, hasMarker || previous.hasMarker()));
    return value;
  }

  private ForeignWarehouseException createOlderLogRefusal(
      long loggedGeneration, long claimedGeneration) {
    return createRefusal(
        "it has been claimed %d times, but this log records %d and is an older copy"
            .formatted(claimedGeneration, loggedGeneration),
        claimDirectory);
  }

  /**
   * At first returns an exception after which the claim is tried again, if there are other masters.
   */
  private IOException postponeRefusal(ForeignWarehouseException refusal) {
    return config.masters().size() > 1 && postponementCount++ < MAX_POSTPONEMENT_COUNT
        ? new IOException(refusal.getMessage())
        : refusal;
  }

  /**
   * A log is ahead of the claims after a restore that omitted it, but also after a failed renewal
   * or the deletion of a claim. Only the restore removes files that the log refers to.
   */
  private void checkTablesExist(MetadataSnapshot snapshot) throws IOException {
    for (List<String> locations :
        Lists.partition(listMetadataLocations(snapshot), TABLES_PER_CHECK)) {
      List<String> missingLocations = findMissingFiles(locations);
      if (!missingLocations.isEmpty()) {
        // Other masters can have replaced and deleted those versions since the snapshot.
        missingLocations.retainAll(Set.copyOf(listMetadataLocations(log.readSnapshot())));
      }
      if (!missingLocations.isEmpty()) {
        throw postponeRefusal(
            new ForeignWarehouseException(
                "master %s cannot use the warehouse %s: it is older than the log, and lacks %s. Restore every master's directory from the same backup as the warehouse. If that file is lost, delete the claims in %s, keep or create the empty file %s, and start again"
                    .formatted(
                        config.name(),
                        config.warehouseLocation(),
                        missingLocations.getFirst(),
                        claimDirectory,
                        markerLocation)));
      }
      // A running master logs each generation before it stores it, so the claims soon catch up.
      if (locations.size() == TABLES_PER_CHECK) {
        List<BlobInfo> files = blobStore.list(claimDirectory);
        if (getHighestGeneration(readClaims(files), files) >= getGeneration(snapshot).value()) {
          return;
        }
      }
    }
  }

  private List<String> findMissingFiles(List<String> locations) throws IOException {
    return new ArrayList<>(
        Maps.filterValues(requestConcurrently(locations, blobStore::findInfo), Optional::isEmpty)
            .keySet());
  }

  private static List<String> listMetadataLocations(MetadataSnapshot snapshot) {
    return snapshot.list(Relations.KEYSPACE).values().stream()
        .map(Relation::metadataLocation)
        .filter(Objects::nonNull)
        .toList();
  }

  /** The mount point of a file system that is not mounted has the right path, but no files. */
  private void checkContents(MetadataSnapshot snapshot) throws IOException {
    List<String> metadataLocations = listMetadataLocations(snapshot);
    if (metadataLocations.isEmpty() && !getGeneration(snapshot).hasMarker()) {
      return;
    }
    // The marker is last, because a master that has started meanwhile can replace the other files.
    for (String location : Iterables.concat(metadataLocations, List.of(markerLocation))) {
      if (blobStore.findInfo(location).isPresent()) {
        return;
      }
    }
    throw new ForeignWarehouseException(
        "master %s cannot use the warehouse %s: it has none of this cluster's tables and claims. Check that it is mounted or restored. If its files are lost, create the empty file %s and start again"
            .formatted(config.name(), config.warehouseLocation(), markerLocation));
  }

  private Map<String, Claim> readClaims(List<BlobInfo> files) throws IOException {
    return requestConcurrently(
        files.stream().map(BlobInfo::location).filter(name -> name.endsWith(CLAIM_SUFFIX)).toList(),
        location -> RecordCodec.decode(blobStore.readAll(location), Claim.class));
  }

  /**
   * Serial requests to a slow blob store can outlast the lease. Returns the replies by location.
   */
  private static <T> Map<String, T> requestConcurrently(
      List<String> locations, BlobRequest<T> request) throws IOException {
    Map<String, Future<T>> futuresByLocation = new TreeMap<>();
    for (String location : locations) {
      FutureTask<T> task = new FutureTask<>(() -> request.sendRequest(location));
      MasterThreads.startThread("warehouse-claim-reader", task);
      futuresByLocation.put(location, task);
    }
    Map<String, T> repliesByLocation = new TreeMap<>();
    for (Map.Entry<String, Future<T>> future : futuresByLocation.entrySet()) {
      try {
        repliesByLocation.put(
            future.getKey(),
            requireNonNull(Uninterruptibles.getUninterruptibly(future.getValue())));
      } catch (ExecutionException e) {
        Throwable cause = requireNonNull(e.getCause());
        Throwables.throwIfUnchecked(cause);
        throw (IOException) cause;
      }
    }
    return repliesByLocation;
  }

  /** The log holds absolute locations, so a copy with its own warehouse would use the original. */
  private void checkLocation(MetadataSnapshot snapshot) throws ForeignWarehouseException {
    List<String> directories =
        Stream.concat(
                snapshot.list(Relations.KEYSPACE).values().stream()
                    .map(Relation::directory)
                    .filter(Objects::nonNull),
                snapshot.list(WriteIntent.KEYSPACE).values().stream().map(WriteIntent::directory))
            .toList();
    if (!directories.isEmpty()
        && directories.stream()
            .noneMatch(
                directory -> FileLocations.isInside(directory, config.warehouseLocation()))) {
      throw new ForeignWarehouseException(
          "the tables of master %s are not in its warehouse %s, but in directories such as %s. Restore a backup to its original paths"
              .formatted(config.name(), config.warehouseLocation(), directories.getFirst()));
    }
  }

  private ForeignWarehouseException createRefusal(String reason, String claimLocation) {
    return new ForeignWarehouseException(
        "master %s cannot use the warehouse %s: %s. If that owner will never run again, delete %s and start again"
            .formatted(config.name(), config.warehouseLocation(), reason, claimLocation));
  }

  /** Stops the renewals, and waits a limited time for one that is writing to the warehouse. */
  @Override
  public void close() {
    renewal.close();
    cleanup.close();
    lease.revokeLease("master %s is stopping".formatted(config.name()));
    var _ = Uninterruptibles.tryAcquireUninterruptibly(writePermit, CLOSE_TIMEOUT);
  }
}
