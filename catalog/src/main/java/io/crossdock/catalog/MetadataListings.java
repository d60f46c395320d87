package io.crossdock.catalog;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lists metadata directories for checkpoints, which use a listing only to find garbage. A slow one
 * continues in the background, and a later checkpoint takes its result. Thread-safe.
 */
final class MetadataListings {
  private static final Logger LOGGER = LoggerFactory.getLogger(MetadataListings.class);
  private static final Duration MAX_WAIT = Duration.ofSeconds(1);

  private record Listing(CompletableFuture<List<String>> files, long deadlineNanos) {}

  private final MetadataFiles metadataFiles;

  /** The expiry removes the listings of dropped tables. */
  private final Cache<String, Listing> listingsByDirectory;

  private final Duration maxWait;

  MetadataListings(MetadataFiles metadataFiles) {
    this(
        metadataFiles,
        Caffeine.newBuilder().expireAfterAccess(Duration.ofDays(1)).build(),
        MAX_WAIT);
  }

  private MetadataListings(
      MetadataFiles metadataFiles, Cache<String, Listing> listingsByDirectory, Duration maxWait) {
    this.metadataFiles = metadataFiles;
    this.listingsByDirectory = listingsByDirectory;
    this.maxWait = maxWait;
  }

  /** Returns the same listings for checkpoints that take only a finished one. */
  MetadataListings withoutWait() {
    return new MetadataListings(metadataFiles, listingsByDirectory, Duration.ZERO);
  }

  /**
   * Starts a listing, unless one is unconsumed. The supplier blocks until at most {@link #MAX_WAIT}
   * after that listing's start, and is empty if it is unfinished or has failed.
   */
  Supplier<Optional<List<String>>> startListing(String directory) {
    Listing listing =
        listingsByDirectory.get(
            directory,
            _ ->
                new Listing(
                    CompletableFuture.supplyAsync(
                        () -> metadataFiles.listFiles(directory), Thread::startVirtualThread),
                    System.nanoTime() + maxWait.toNanos()));
    return Suppliers.memoize(() -> consumeListing(directory, listing));
  }

  private Optional<List<String>> consumeListing(String directory, Listing listing) {
    Optional<List<String>> files = Optional.empty();
    try {
      files =
          Optional.ofNullable(
              Uninterruptibles.getUninterruptibly(
                  listing.files(),
                  listing.deadlineNanos() - System.nanoTime(),
                  TimeUnit.NANOSECONDS));
    } catch (TimeoutException _) {
      return files;
    } catch (ExecutionException e) {
      LOGGER.warn("Old metadata files remain in {}: {}", directory, e.getMessage());
    }
    listingsByDirectory.invalidate(directory);
    return files;
  }
}
