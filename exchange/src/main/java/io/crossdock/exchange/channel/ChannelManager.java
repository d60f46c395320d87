package io.crossdock.exchange.channel;

import io.crossdock.exchange.channel.ChannelMessage.ChannelId;
import io.crossdock.exchange.channel.ChannelMessage.GrantCredits;
import io.crossdock.exchange.channel.ChannelMessage.ToGate;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.MessageContext;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.Transport;
import io.crossdock.vector.DataType;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A worker's credit-based stream channels. Thread-safe. Either end may be opened first. A channel
 * within one worker uses the loopback connection, and so behaves like any other.
 */
public final class ChannelManager {
  private final Transport transport;
  private final Map<GateId, InputGate> gates = new ConcurrentHashMap<>();
  private final Map<ChannelId, OutputChannel> outputs = new ConcurrentHashMap<>();
  private final Set<Connection> watchedConnections = ConcurrentHashMap.newKeySet();

  /** Registers the channel handlers with {@code transport}. */
  public ChannelManager(Transport transport) {
    this.transport = transport;
    transport.registerHandler(ChannelMessage.class, this::handleMessage);
  }

  /**
   * Opens the gate for one sender for each element of {@code senderTypes}, which has the types of
   * its rows.
   */
  public synchronized InputGate openGate(GateId id, List<List<DataType>> senderTypes) {
    InputGate gate = getOrCreateGate(id);
    gate.open(senderTypes);
    return gate;
  }

  /** Opens a channel to a gate on the worker at {@code receiver}. */
  public OutputChannel openChannel(
      GateId gate, int senderIndex, NodeAddress receiver, List<DataType> types) {
    ChannelId id = new ChannelId(gate, senderIndex);
    Connection connection = transport.getConnection(receiver);
    OutputChannel channel =
        new OutputChannel(id, receiver, connection, types, () -> outputs.remove(id));
    outputs.put(id, channel);
    watchConnection(connection);
    return channel;
  }

  private InputGate getOrCreateGate(GateId id) {
    return gates.computeIfAbsent(id, _ -> new InputGate(gates::size, () -> gates.remove(id)));
  }

  private void handleMessage(ChannelMessage message, MessageContext context) {
    switch (message) {
      case GrantCredits(ChannelId id, int count) -> {
        OutputChannel channel = outputs.get(id);
        if (channel != null) {
          channel.addCredits(count);
        }
      }
      case ToGate toGate -> {
        synchronized (this) {
          GateId id = toGate.channel().gate();
          InputGate gate = getOrCreateGate(id);
          gate.handleMessage(toGate, context);
          if (gate.isUnused()) {
            gates.remove(id);
          }
        }
        watchConnection(context.getConnection());
      }
    }
  }

  private void watchConnection(Connection connection) {
    if (watchedConnections.add(connection)) {
      connection.getCloseFuture().thenRun(() -> handleDisconnection(connection));
    }
  }

  private synchronized void handleDisconnection(Connection connection) {
    watchedConnections.remove(connection);
    gates.values().forEach(gate -> gate.handleDisconnection(connection));
    gates.values().removeIf(InputGate::isUnused);
    outputs.values().stream()
        .filter(channel -> channel.getConnection() == connection)
        .forEach(OutputChannel::wakeSender);
  }

  static String describeDisconnection(Object peer) {
    return "the stream channel's connection to %s is closed".formatted(peer);
  }
}
