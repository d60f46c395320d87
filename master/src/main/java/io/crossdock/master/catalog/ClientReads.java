package io.crossdock.master.catalog;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.crossdock.master.catalog.ClientTableState.Event;
import io.crossdock.master.catalog.ClientTableState.Outcome;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.Response;
import io.crossdock.rpc.Transport;
import io.crossdock.scheduler.membership.MasterGroup;
import io.crossdock.sql.QualifiedName;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The {@link ClientTableState} of each session and table. Every master has a replica, because a
 * load balancer or a failure can send each request of a statement to another one. Thread-safe.
 */
final class ClientReads {
  private static final int MAX_ENTRY_COUNT = 20_000;
  private static final Duration IDLE_TIMEOUT = Duration.ofDays(1);
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(2);

  record Key(String userName, String sessionId, QualifiedName tableName) {}

  /** The reply is an {@link Outcome}. */
  record RecordClientEvent(Key key, Event event) {}

  private final MasterGroup masters;
  private final Cache<Key, ClientTableState> statesByKey =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_ENTRY_COUNT)
          .expireAfterAccess(IDLE_TIMEOUT)
          .build();

  ClientReads(Transport transport, MasterGroup masters) {
    this.masters = masters;
    transport.registerHandler(
        RecordClientEvent.class, (message, context) -> context.reply(applyEvent(message)));
  }

  /**
   * Blocks until the responsive masters have {@code event}, which keeps the order of a session's
   * requests. Combines their outcomes, since this master can have missed earlier events.
   */
  Outcome recordEvent(ExternalCatalog.Client client, QualifiedName name, Event event) {
    if (client.sessionId() == null) {
      return Outcome.UNKNOWN;
    }
    RecordClientEvent message =
        new RecordClientEvent(new Key(client.userName(), client.sessionId(), name), event);
    List<CompletableFuture<Outcome>> replies =
        masters.getPeerConnections().stream()
            .map(peer ->
                peer.request(Lane.CONTROL, message, Outcome.class, PEER_TIMEOUT)
                    .thenApply(Response::message)
                    .exceptionally(_ -> Outcome.UNKNOWN))
            .toList();
    return replies.stream()
        .map(CompletableFuture::join)
        .reduce(
            applyEvent(message),
            (first, second) ->
                new Outcome(
                    first.scan() == null ? second.scan() : first.scan(),
                    first.hasOutdatedCache() || second.hasOutdatedCache()));
  }

  private Outcome applyEvent(RecordClientEvent message) {
    return statesByKey
        .asMap()
        .computeIfAbsent(message.key, _ -> new ClientTableState())
        .handleEvent(message.event);
  }
}
