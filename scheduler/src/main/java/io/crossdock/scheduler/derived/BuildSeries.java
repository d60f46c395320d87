package io.crossdock.scheduler.derived;

import io.crossdock.plan.ScanSource;
import io.crossdock.plan.StageProjection;
import io.crossdock.plan.table.ProjectionPart;
import io.crossdock.protocol.derived.ProjectionDemand;
import io.crossdock.scheduler.stage.ProjectionInventory.HeldPart;
import io.crossdock.vector.WorkloadClass;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The consecutive builds of one projection, and the statements that have requested them. Each build
 * is chosen when the previous one has ended, so it has the columns of later requests too. Not
 * thread-safe.
 */
final class BuildSeries {
  /**
   * A statement waits if it and the earlier ones that did not would shuffle at least this share of
   * the remaining builds' bytes. That bounds both its delay and the bytes that move twice.
   */
  private static final double MIN_WAITING_SHARE = 0.1;

  /** The cost of scanning a row, relative to that of scanning, shuffling and storing it. */
  static final double SCAN_SHARE = 0.1;

  /** The batch class has about a third of the CPU share that a query's build gets. */
  private static final int MAX_AWAITED_BATCH_FACTOR = 3;

  /** Beyond this count, a request whose statement does not wait is dropped. */
  private static final int MAX_REQUEST_COUNT = 64;

  /** One demand, resolved against the current version of its table. */
  record Request(
      ProjectionDemand demand,
      ProjectionPolicy.Scan scan,
      ScanSource source,
      SnapshotFiles snapshot,
      CompletableFuture<ProjectionDemand.Reply> reply) {
    boolean isBatch() {
      return demand.workloadClass() == WorkloadClass.BATCH;
    }

    boolean canRead(ProjectionPart part) {
      return part.columns().containsAll(scan.columns())
          && part.files().stream().anyMatch(scan::hasFile);
    }
  }

  /**
   * A build, which runs in the workload class of {@code request}.
   *
   * @param preemption completes when a query waits behind a build in the batch class
   */
  record Step(
      StageProjection.Build build, Request request, CompletableFuture<Boolean> preemption) {}

  private record Candidate(Request request, List<StageProjection.Build> builds) {}

  /** Returns the builds that a request lacks, given that the parts have all their buckets. */
  private final BiFunction<Request, Collection<HeldPart>, List<StageProjection.Build>> planner;

  private final List<Request> requests = new ArrayList<>();

  /** They count as complete, because the workers report their buckets only a moment later. */
  private final Map<String, ProjectionPart> builtPartsById = new LinkedHashMap<>();

  private @Nullable Step running;
  private double shuffledBytes;

  BuildSeries(BiFunction<Request, Collection<HeldPart>, List<StageProjection.Build>> planner) {
    this.planner = planner;
  }

  private static double estimateBytes(List<StageProjection.Build> builds) {
    return builds.stream()
        .mapToDouble(build ->
            build.part().rowCount()
                * ProjectionPolicy.estimateRowBytes(build.part().columns())
                * Math.max(
                    SCAN_SHARE,
                    (double) build.buckets().streamShards().count() / build.part().bucketCount()))
        .sum();
  }

  private List<StageProjection.Build> planBuilds(Request request) {
    return planner.apply(
        request,
        builtPartsById.values().stream()
            .map(part -> {
              BitSet buckets = new BitSet();
              buckets.set(0, part.bucketCount());
              return new HeldPart(part, buckets, buckets, 0);
            })
            .toList());
  }

  /** Replies at once, unless the statement should wait instead of shuffling the rows itself. */
  void addRequest(Request request) {
    List<StageProjection.Build> builds = planBuilds(request);
    double byteCount = request.demand().shuffledBytes();
    if (builds.isEmpty()) {
      sendReply(request);
    } else if (byteCount > 0
        && shuffledBytes + byteCount >= MIN_WAITING_SHARE * estimateBytes(builds)) {
      requests.add(request);
      if (running != null && shouldPreempt(running, request, builds)) {
        running.preemption().complete(true);
      }
    } else {
      shuffledBytes += byteCount;
      sendReply(request);
      if (requests.size() < MAX_REQUEST_COUNT) {
        requests.add(request);
      }
    }
  }

  /** A batch build continues if it is a large share of what the query lacks. */
  private static boolean shouldPreempt(
      Step step, Request request, List<StageProjection.Build> builds) {
    return step.request().isBatch()
        && !request.isBatch()
        && (!request.canRead(step.build().part())
            || estimateBytes(builds)
                > MAX_AWAITED_BATCH_FACTOR * estimateBytes(List.of(step.build())));
  }

  private void sendReply(Request request) {
    request
        .reply()
        .complete(
            new ProjectionDemand.Reply(
                true,
                builtPartsById.values().stream()
                    .filter(request::canRead)
                    .map(ProjectionPart::id)
                    .toList()));
  }

  boolean hasRequests() {
    return !requests.isEmpty();
  }

  /**
   * Replies to the requests that lack nothing, and returns the next build, or null if none remains.
   * Queries precede batch jobs, and then the request with the least remaining work is first.
   */
  @Nullable Step startNextStep() {
    List<Candidate> candidates = new ArrayList<>();
    for (Request request : List.copyOf(requests)) {
      List<StageProjection.Build> builds = planBuilds(request);
      if (builds.isEmpty()) {
        requests.remove(request);
        sendReply(request);
      } else {
        candidates.add(new Candidate(request, builds));
      }
    }
    running =
        candidates.stream()
            .min(
                Comparator.<Candidate, Boolean>comparing(candidate -> candidate.request().isBatch())
                    .thenComparingDouble(candidate -> estimateBytes(candidate.builds())))
            .map(next ->
                new Step(next.builds().getFirst(), next.request(), new CompletableFuture<>()))
            .orElse(null);
    return running;
  }

  /** {@code isBuilt} is false for a preempted step. */
  void finishStep(Step step, boolean isBuilt) {
    running = null;
    if (isBuilt) {
      builtPartsById.put(step.build().part().id(), step.build().part());
    }
  }

  List<String> listBuiltPartIds() {
    return List.copyOf(builtPartsById.keySet());
  }

  /** Returns the remaining requests, which the caller must answer. */
  List<Request> removeRequests() {
    List<Request> removed = List.copyOf(requests);
    requests.clear();
    return removed;
  }
}
