package io.crossdock.metastore.history;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.crossdock.catalog.ConcurrentCalls;
import io.crossdock.metadata.MasterConfig;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.warehouse.WarehouseOwnership;
import io.crossdock.rpc.RecordCodec;
import io.crossdock.storage.BlobInfo;
import io.crossdock.storage.BlobStore;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the error messages that can quote a row out of the replicated log and of backups, from
 * which nothing can be erased. The log has a reference to a file in {@code
 * WAREHOUSE/_history/errors} instead. Thread-safe; methods block.
 */
public final class StoredErrors {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoredErrors.class);
  private static final String ERASED_SUFFIX = "; the full message was erased";
  private static final String UNAVAILABLE_SUFFIX = "; the full message is unavailable";
  private static final Pattern REFERENCE =
      Pattern.compile("([a-z ]+ \\(SQLSTATE \\w{5}\\)); stored message (\\d+-[0-9a-f-]{36})");
  private static final Pattern FILE_NAME = Pattern.compile("/((\\d+)-[0-9a-f-]{36})$");
  private static final int MAX_MESSAGE_LENGTH = 2000;
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);

  /** Exceeds the time between the write of a file and the commit of its reference. */
  private static final Duration MIN_FILE_AGE = Duration.ofHours(1);

  /** The content of a file. See {@link ValueErasure#isErased} for the last two components. */
  public record StoredError(String message, @Nullable String tableKeys, Instant startTime) {
    boolean isErased(MetadataView view) {
      return ValueErasure.isErased(view, tableKeys, startTime);
    }
  }

  private final BlobStore blobStore;
  private final String directory;
  private final String markerLocation;

  private final Cache<String, StoredError> errorsByName =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofHours(1)).softValues().build();

  public StoredErrors(BlobStore blobStore, MasterConfig config) {
    this.blobStore = blobStore;
    directory = config.resolveInWarehouse("_history/errors");
    markerLocation = WarehouseOwnership.getMarkerLocation(config);
  }

  /** Returns the text that the log may have for {@code error}. */
  public String storeMessage(
      MetadataView view, QueryException error, @Nullable String tableKeys, Instant startTime) {
    if (!error.getSqlState().mayQuoteValue()) {
      return error.getMessage();
    }
    String summary = describeState(error.getSqlState());
    StoredError stored =
        new StoredError(
            QueryException.truncateMessage(error.getMessage(), MAX_MESSAGE_LENGTH),
            tableKeys,
            startTime);
    if (stored.isErased(view)) {
      return summary + ERASED_SUFFIX;
    }
    String name = System.currentTimeMillis() + "-" + UUID.randomUUID();
    try {
      checkWarehouseMounted();
      blobStore.writeAll(directory + "/" + name, RecordCodec.encode(stored));
      return summary + "; stored message " + name;
    } catch (IOException e) {
      LOGGER.warn("Could not write an error message to {}: {}", directory, e.toString());
      return summary + UNAVAILABLE_SUFFIX;
    }
  }

  /** Throws if the warehouse is an empty mount point. */
  public void checkWarehouseMounted() throws IOException {
    if (blobStore.findInfo(markerLocation).isEmpty()) {
      throw new NoSuchFileException(markerLocation);
    }
  }

  /** Returns whether {@code text}, an error with {@code state} in the log, can quote a row. */
  public static boolean mayQuoteValue(SqlState state, String text) {
    return state.mayQuoteValue() && !text.startsWith(describeState(state));
  }

  private static String describeState(SqlState state) {
    return "%s (SQLSTATE %s)"
        .formatted(state.name().toLowerCase(Locale.ROOT).replace('_', ' '), state.getCode());
  }

  /**
   * Reads the files to which {@code texts} refer, for at most {@link #READ_TIMEOUT}. The result
   * maps each text to its message.
   */
  public UnaryOperator<String> loadMessages(MetadataView view, Collection<String> texts) {
    Set<String> names = listFileNames(texts);
    if (names.isEmpty()) {
      return UnaryOperator.identity();
    }
    Map<String, Optional<StoredError>> loaded = new ConcurrentHashMap<>();
    CompletableFuture.runAsync(
            () -> {
              var _ =
                  ConcurrentCalls.mapAll(
                      names,
                      name -> {
                        Optional<StoredError> stored = readFile(name);
                        loaded.put(name, stored);
                        return stored;
                      });
            },
            Thread::startVirtualThread)
        .orTimeout(READ_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(_ -> null)
        .join();
    return text -> {
      Matcher reference = REFERENCE.matcher(text);
      if (!reference.matches()) {
        return text;
      }
      String name = reference.group(2);
      return loaded
          .getOrDefault(name, Optional.empty())
          .filter(error -> !error.isErased(view))
          .map(StoredError::message)
          .orElse(
              reference.group(1) + (loaded.containsKey(name) ? ERASED_SUFFIX : UNAVAILABLE_SUFFIX));
    };
  }

  /** Deletes the erased messages, and the old ones to which none of {@code loggedTexts} refers. */
  public void deleteObsoleteFiles(MetadataView view, Collection<String> loggedTexts)
      throws IOException {
    Set<String> usedNames = listFileNames(loggedTexts);
    long minMillis = System.currentTimeMillis() - MIN_FILE_AGE.toMillis();
    List<String> locations = new ArrayList<>();
    for (BlobInfo file : blobStore.list(directory)) {
      Matcher name = FILE_NAME.matcher(file.location());
      if (name.find()
          && ((!usedNames.contains(name.group(1)) && Long.parseLong(name.group(2)) < minMillis)
              || readFile(name.group(1)).filter(error -> error.isErased(view)).isPresent())) {
        locations.add(file.location());
      }
    }
    blobStore.deleteAll(locations);
  }

  private static Set<String> listFileNames(Collection<String> texts) {
    return texts.stream()
        .map(REFERENCE::matcher)
        .filter(Matcher::matches)
        .map(reference -> reference.group(2))
        .collect(Collectors.toSet());
  }

  /** Returns empty if the file is missing. */
  private Optional<StoredError> readFile(String name) {
    StoredError stored = errorsByName.getIfPresent(name);
    if (stored == null) {
      try {
        stored = RecordCodec.decode(blobStore.readAll(directory + "/" + name), StoredError.class);
      } catch (NoSuchFileException _) {
        return Optional.empty();
      } catch (IOException e) {
        throw new QueryException(
            SqlState.IO_ERROR, "could not read %s/%s: %s".formatted(directory, name, e), e);
      }
      errorsByName.put(name, stored);
    }
    return Optional.of(stored);
  }
}
