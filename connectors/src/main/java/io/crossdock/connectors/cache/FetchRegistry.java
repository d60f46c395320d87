package io.crossdock.connectors.cache;

import io.crossdock.storage.IoClass;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** The running fetches of a worker, which concurrent readers of a page share. Thread-safe. */
final class FetchRegistry {
  /** How a fetch depends on the fetches of other workers. */
  enum Kind {
    /** For a local reader. It waits for no fetch of a peer. */
    LOCAL,
    /** For a local reader. It asks a replica to fetch. */
    DELEGATED,
    /** It never shares a delegated fetch, which may be waiting for that peer's own fetch. */
    FOR_PEER
  }

  private record Fetch(
      RoaringBitmap pages, IoClass ioClass, Kind kind, CompletableFuture<Void> completion) {}

  private final LocalSections disk;
  private final Map<Blob, List<Fetch>> fetchesByBlob = new HashMap<>();

  FetchRegistry(LocalSections disk) {
    this.disk = disk;
  }

  /**
   * Passes to {@code fetcher} those {@code pages} that are neither cached nor being fetched. The
   * future gives them once all fetches of {@code pages} have ended. A reader never waits for a
   * fetch of a lower priority than {@code ioClass}.
   */
  CompletableFuture<RoaringBitmap> fetchOnce(
      Blob blob,
      RoaringBitmap pages,
      IoClass ioClass,
      Kind kind,
      Function<RoaringBitmap, CompletableFuture<Void>> fetcher) {
    List<CompletableFuture<Void>> completions = new ArrayList<>();
    Fetch fetch = registerFetch(blob, pages, ioClass, kind, completions);
    if (fetch != null) {
      CompletableFuture.completedFuture(fetch.pages())
          .thenCompose(fetcher)
          .whenComplete((_, failure) -> {
            removeFetch(blob, fetch);
            if (failure == null) {
              fetch.completion().complete(null);
            } else {
              fetch.completion().completeExceptionally(failure);
            }
          });
    }
    return CompletableFuture.allOf(completions.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> fetch == null ? new RoaringBitmap() : fetch.pages());
  }

  /** Adds the fetches to await to {@code completions}, and returns the new one among them. */
  private synchronized @Nullable Fetch registerFetch(
      Blob blob,
      RoaringBitmap pages,
      IoClass ioClass,
      Kind kind,
      List<CompletableFuture<Void>> completions) {
    RoaringBitmap missingPages = disk.findMissingPages(blob, pages);
    for (Fetch running : fetchesByBlob.getOrDefault(blob, List.of())) {
      if (running.ioClass().compareTo(ioClass) <= 0
          && (kind != Kind.FOR_PEER || running.kind() != Kind.DELEGATED)
          && RoaringBitmap.intersects(running.pages(), missingPages)) {
        completions.add(running.completion());
        missingPages.andNot(running.pages());
      }
    }
    if (missingPages.isEmpty()) {
      return null;
    }
    Fetch fetch = new Fetch(missingPages, ioClass, kind, new CompletableFuture<>());
    fetchesByBlob.computeIfAbsent(blob, _ -> new ArrayList<>()).add(fetch);
    completions.add(fetch.completion());
    return fetch;
  }

  private synchronized void removeFetch(Blob blob, Fetch fetch) {
    List<Fetch> fetches = Objects.requireNonNull(fetchesByBlob.get(blob));
    fetches.remove(fetch);
    if (fetches.isEmpty()) {
      fetchesByBlob.remove(blob);
    }
  }
}
