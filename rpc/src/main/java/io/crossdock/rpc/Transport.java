package io.crossdock.rpc;

/** A node's endpoint for messages to and from the other nodes. Thread-safe. */
public interface Transport extends AutoCloseable {
  /** Returns the address that other nodes connect to, with the bound port if 0 was configured. */
  NodeAddress getLocalAddress();

  /**
   * Routes a record type, or every record of a sealed interface, to {@code handler}. Any module may
   * register its own types. A connection that delivers a one-way message of an unregistered type is
   * closed, so the loss is never silent.
   */
  <M> void registerHandler(Class<M> messageType, MessageHandler<? super M> handler);

  /** Returns the open connection to {@code address}, and starts a new one if there is none. */
  Connection getConnection(NodeAddress address);

  /**
   * Like {@link #getConnection}, but returns a second connection, which both nodes serve on a
   * thread that no other traffic uses. It is for consensus, whose handlers must be brief.
   */
  Connection getReservedConnection(NodeAddress address);

  /** Returns whether {@link #getConnection} would return an existing connection. */
  boolean hasConnection(NodeAddress address);

  /** Closes the connection to {@code address}, if any, which fails its pending requests. */
  void disconnect(NodeAddress address);

  /**
   * Makes batch and bulk transfers yield for a moment, because a query is using this node's cores
   * and the kernel's work for each byte takes precedence over it.
   */
  void recordQueryActivity();

  @Override
  void close();
}
