package io.crossdock.connectors.cache;

import io.crossdock.connectors.cache.CacheMessage.ListSections;
import io.crossdock.connectors.cache.CacheMessage.ReadPages;
import io.crossdock.connectors.cache.CacheMessage.SectionList;
import io.crossdock.plan.scan.PlacementMap;
import io.crossdock.plan.scan.ShardSet;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.Transport;
import io.crossdock.storage.FeatureFlag;
import io.crossdock.storage.IoClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the local disk agree with the placement map. It copies what the other replicas of this
 * worker's shards have, within the {@link CopyBudget}, and removes the shards that have moved away.
 * It never reads the blob store. Thread-safe. See journal/shard-store.md.
 */
final class ShardReconciler implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ShardReconciler.class);

  private static final Duration ROUND_INTERVAL = Duration.ofSeconds(1);

  /** A repair finds what this worker has missed or lost: lists of changes can be dropped. */
  private static final Duration REPAIR_INTERVAL = Duration.ofMinutes(5);

  /** For shards whose other replica was not live or has failed, as when all workers start. */
  private static final Duration REPAIR_RETRY_DELAY = Duration.ofSeconds(5);

  /** Stages that were laid out with an earlier map still read a shard that has moved. */
  private static final Duration RELEASE_DELAY = Duration.ofSeconds(60);

  /** A fill waits this long for a live source, because the whole cluster may be starting. */
  private static final Duration SOURCE_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration LIST_TIMEOUT = Duration.ofSeconds(10);
  private static final int SHARDS_PER_LIST = 4;
  private static final int SECTIONS_PER_MESSAGE = 256;
  private static final int MAX_QUEUED_SECTION_COUNT = 1 << 15;

  /** The budget of each source limits its copy, so a fill needs many sources at once. */
  private static final int COPY_THREAD_COUNT = 16;

  /** The reasons for a copy, in descending priority. */
  private enum Reason {
    HANDOFF,
    FILL,
    CHANGE,
    REPAIR
  }

  private record Job(Reason reason, long sequenceNumber, Runnable action) {}

  /** The fills in maps of one shard count. Guarded by the reconciler. */
  private record Fills(int shardCount, BitSet startedShards, BitSet filledShards) {
    Fills(int shardCount) {
      this(shardCount, new BitSet(), new BitSet());
    }
  }

  private final LocalSections disk;
  private final PeerReader peerReader;
  private final DeletedFileEvictor evictor;
  private final CopyBudget budget;
  private final Transport transport;
  private final BlockingQueue<Job> jobs =
      new PriorityBlockingQueue<>(
          1, Comparator.comparing(Job::reason).thenComparingLong(Job::sequenceNumber));
  private final AtomicLong jobCount = new AtomicLong();
  private final AtomicInteger queuedSectionCount = new AtomicInteger();
  private final Set<Integer> unrepairedShards = ConcurrentHashMap.newKeySet();
  private final Semaphore wakeups = new Semaphore(0);
  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean isClosed;
  private Fills fills = new Fills(1);
  private long membersChangeNanos = System.nanoTime();
  private long repairNanos = System.nanoTime();
  private long repairRetryNanos = System.nanoTime();
  private long expiryNanos = System.nanoTime();

  ShardReconciler(
      LocalSections disk,
      PeerReader peerReader,
      DeletedFileEvictor evictor,
      CopyBudget budget,
      Transport transport) {
    this.disk = disk;
    this.peerReader = peerReader;
    this.evictor = evictor;
    this.budget = budget;
    this.transport = transport;
    threads.add(startLoop("shard-reconciler", this::runRound));
    for (int i = 0; i < COPY_THREAD_COUNT; i++) {
      threads.add(startLoop("shard-copy", () -> jobs.take().action().run()));
    }
  }

  private interface Step {
    void run() throws InterruptedException;
  }

  private Thread startLoop(String name, Step step) {
    return Thread.ofVirtual()
        .name(name)
        .start(() -> {
          while (!isClosed) {
            try {
              step.run();
            } catch (InterruptedException e) {
              return;
            } catch (RuntimeException failure) {
              LOG.warn("A step of {} failed", name, failure);
            }
          }
        });
  }

  /** Never blocks. */
  synchronized void handleMembersChange() {
    membersChangeNanos = System.nanoTime();
    PlacementMap map = disk.getMembers().map;
    if (fills.shardCount() != map.getShardCount()) {
      fills = new Fills(map.getShardCount());
    }
    BitSet filling = BitSet.valueOf(map.findFillingShards(disk.getMembers().localName).words());
    fills.startedShards().and(filling);
    fills.filledShards().and(filling);
    wakeups.release();
  }

  synchronized ShardSet getFilledShards() {
    return new ShardSet(fills.shardCount(), fills.filledShards().toLongArray());
  }

  private void runRound() throws InterruptedException {
    if (wakeups.tryAcquire(ROUND_INTERVAL.toNanos(), TimeUnit.NANOSECONDS)) {
      wakeups.drainPermits();
    }
    CacheMembers members = disk.getMembers();
    startFills(members);
    sendChanges(members, disk.flushSummaries());
    long nowNanos = System.nanoTime();
    if (nowNanos - expiryNanos >= RELEASE_DELAY.toNanos() / 4) {
      expiryNanos = nowNanos;
      disk.expireSections(RELEASE_DELAY);
    }
    if (members.isInMap() && jobs.isEmpty()) {
      startRepairs(members, nowNanos);
    }
  }

  private void startRepairs(CacheMembers members, long nowNanos) {
    boolean isFullRepair = nowNanos - repairNanos >= 0;
    if (isFullRepair) {
      repairNanos = nowNanos + REPAIR_INTERVAL.toNanos();
    } else if (nowNanos - repairRetryNanos < 0 || unrepairedShards.isEmpty()) {
      return;
    }
    repairRetryNanos = nowNanos + REPAIR_RETRY_DELAY.toNanos();
    Set<Integer> retriedShards = Set.copyOf(unrepairedShards);
    unrepairedShards.removeAll(retriedShards);
    groupShards(
            members,
            members
                .map
                .findStoredShards(members.localName)
                .streamShards()
                .filter(shard -> isFullRepair || retriedShards.contains(shard)))
        .forEach((shards, sources) ->
            addJob(
                Reason.REPAIR,
                () -> {
                  if (sources.isEmpty() || !tryCopyShards(shards, sources, Reason.REPAIR)) {
                    shards.streamShards().forEach(unrepairedShards::add);
                  }
                }));
  }

  private synchronized void startFills(CacheMembers members) {
    Fills current = fills;
    if (current.shardCount() != members.map.getShardCount()) {
      return;
    }
    IntStream unstarted =
        members
            .map
            .findFillingShards(members.localName)
            .streamShards()
            .filter(shard -> !current.startedShards().get(shard));
    groupShards(members, unstarted)
        .forEach((shards, sources) -> {
          if (!sources.isEmpty()
              || System.nanoTime() - membersChangeNanos >= SOURCE_TIMEOUT.toNanos()) {
            shards.streamShards().forEach(current.startedShards()::set);
            addJob(
                Reason.FILL,
                () -> endFill(current, shards, tryCopyShards(shards, sources, Reason.FILL)));
          }
        });
  }

  /** The next round repeats a fill that has failed. */
  private synchronized void endFill(Fills started, ShardSet shards, boolean isFilled) {
    shards
        .streamShards()
        .filter(started.startedShards()::get)
        .forEach(isFilled ? started.filledShards()::set : started.startedShards()::clear);
  }

  /** Divides {@code shards} into small sets, each with the live peers that hold all of it. */
  private static Map<ShardSet, List<NodeAddress>> groupShards(
      CacheMembers members, IntStream shards) {
    Map<ShardSet, List<NodeAddress>> groups = new LinkedHashMap<>();
    shards
        .boxed()
        .collect(Collectors.groupingBy(shard -> members.listPeerReplicas(shard)))
        .forEach((sources, group) ->
            group.stream()
                .gather(Gatherers.windowFixed(SHARDS_PER_LIST))
                .forEach(window ->
                    groups.put(
                        ShardSet.of(members.map.getShardCount(), window.stream().mapToInt(i -> i)),
                        sources)));
    return groups;
  }

  private void sendChanges(CacheMembers members, List<SectionSummary> changes) {
    Map<NodeAddress, List<SectionSummary>> changesByPeer = new LinkedHashMap<>();
    for (SectionSummary change : changes) {
      if (!change.section().isShared()) {
        members
            .listPeerHolders(change.section().placementHash())
            .forEach(
                peer -> changesByPeer.computeIfAbsent(peer, _ -> new ArrayList<>()).add(change));
      }
    }
    changesByPeer.forEach((peer, summaries) ->
        summaries.stream()
            .gather(Gatherers.windowFixed(SECTIONS_PER_MESSAGE))
            .forEach(window ->
                transport
                    .getConnection(peer)
                    .send(Lane.BATCH, new SectionList(window, budget.isBusy()))));
  }

  /** Queues the copy of the changed sections of {@code peer}. Never blocks. */
  void handleChanges(SectionList changes, NodeAddress peer) {
    int sectionCount = changes.sections().size();
    if (queuedSectionCount.get() < MAX_QUEUED_SECTION_COUNT) {
      queuedSectionCount.addAndGet(sectionCount);
      addJob(
          Reason.CHANGE,
          () -> {
            queuedSectionCount.addAndGet(-sectionCount);
            tryCopySections(changes, peer, Reason.CHANGE);
          });
    }
  }

  /** Gives whether this worker has copied the read pages of {@code shards} from {@code source}. */
  CompletableFuture<Boolean> takeOverShards(ShardSet shards, NodeAddress source) {
    return CompletableFuture.supplyAsync(
        () -> tryCopyShards(shards, List.of(source), Reason.HANDOFF),
        action -> addJob(Reason.HANDOFF, action));
  }

  private void addJob(Reason reason, Runnable action) {
    jobs.add(new Job(reason, jobCount.incrementAndGet(), action));
  }

  /** Returns false if a source has failed. Blocks. */
  private boolean tryCopyShards(ShardSet shards, List<NodeAddress> sources, Reason reason) {
    try {
      return sources.stream()
          .allMatch(source ->
              tryCopySections(
                  transport
                      .getConnection(source)
                      .request(
                          Lane.BATCH, new ListSections(shards), SectionList.class, LIST_TIMEOUT)
                      .join()
                      .message(),
                  source,
                  reason));
    } catch (CompletionException failure) {
      LOG.debug("Cannot list the shards {} of {}", shards, sources, failure);
      return false;
    }
  }

  /** While queries run or a drain waits, only the pages that scans have read are worth a copy. */
  private boolean tryCopySections(SectionList list, NodeAddress source, Reason reason) {
    boolean isMoving = reason == Reason.FILL || reason == Reason.HANDOFF;
    int minUseCount = isMoving ? 1 : SectionSummary.REUSED_COUNT;
    boolean isComplete = true;
    for (SectionSummary summary : list.sections()) {
      boolean isUrgent = reason == Reason.HANDOFF || list.isSenderBusy() || budget.isBusy();
      if ((!isUrgent || summary.useCount() >= minUseCount)
          && (isMoving || isReplicated(summary.section()))) {
        isComplete &=
            tryCopyPages(
                summary, Pages.coverRuns(isUrgent ? summary.readPages() : summary.pages()), source);
      }
      // Repairs in both directions would keep an idle section from ever being demoted.
      disk.mergeUse(summary, reason == Reason.REPAIR ? 0 : summary.useCount());
    }
    return isComplete;
  }

  /** A worker fetches shared sections when it first reads them. */
  private static boolean isReplicated(Section section) {
    return section.blob().isDerived()
        || (!section.isShared() && FeatureFlag.CACHE_REPLICATION.isEnabled());
  }

  private boolean tryCopyPages(SectionSummary summary, RoaringBitmap pages, NodeAddress source) {
    Section section = summary.section();
    RoaringBitmap missingPages = disk.findMissingPages(section.blob(), pages);
    boolean isNewFile = !disk.hasLocation(section.blob().location());
    boolean isComplete = true;
    while (!missingPages.isEmpty()
        && isComplete
        && !isClosed
        && disk.hasRoom(section, summary.useCount(), Pages.countBytes(missingPages))) {
      RoaringBitmap transfer = missingPages.limit(Pages.TRANSFER_PAGE_COUNT);
      missingPages.andNot(transfer);
      isComplete =
          budget.tryAcquireBytes(Pages.countBytes(transfer), REPAIR_INTERVAL)
              && peerReader
                  .readPages(
                      source,
                      new ReadPages(
                          section, Pages.listRuns(transfer), false, IoClass.REPLICATION, ""),
                      disk.createWriter(section, summary.useCount()))
                  .join()
                  .isEmpty();
    }
    if (isNewFile && disk.hasLocation(section.blob().location())) {
      // The source may have missed the deletion of the file.
      evictor.checkFile(section.blob().location());
    }
    return isComplete;
  }

  @Override
  public void close() {
    isClosed = true;
    threads.forEach(Thread::interrupt);
  }
}
