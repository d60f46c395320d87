package io.crossdock.rpc;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Transport} over TCP. An accepted connection also carries this node's messages to the
 * node that opened it, so a pair of nodes has one connection, or two if both connected at the same
 * time.
 */
public final class NettyTransport implements Transport {
  private static final int CONNECT_TIMEOUT_MILLIS = 3_000;

  /**
   * Bounds the bytes that a later lane can queue ahead of an earlier one, in Netty and in the
   * kernel.
   */
  private static final int MAX_UNSENT_BYTES = 256 * 1024;

  /** A name lookup can block for seconds, and the event loops also carry heartbeats. */
  private static final Executor NAME_RESOLVERS =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("name-resolver-", 1).daemon().factory());

  private final String nodeSecret;
  private final @Nullable SSLContext tlsContext;
  private final EventLoopGroup eventLoops;

  /** Its thread starts with the first reserved connection. */
  private final EventLoop reservedEventLoop = createEventLoops("rpc-reserved", 1).next();

  private final HandlerRegistry handlers = new HandlerRegistry();
  private final Map<NodeAddress, NettyConnection> connections = new ConcurrentHashMap<>();
  private final Map<NodeAddress, NettyConnection> reservedConnections = new ConcurrentHashMap<>();
  private final FlowControl.Windows windows =
      new FlowControl.Windows(
          new TransferWindow(System::nanoTime), new TransferWindow(System::nanoTime));
  private final Channel serverChannel;
  private final NodeAddress localAddress;

  private NettyTransport(TransportConfig config) throws IOException {
    nodeSecret = config.nodeSecret();
    tlsContext = config.tlsContext();
    eventLoops = createEventLoops("rpc", config.eventLoopCount());
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(
                Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.AUTO_READ, false)
            .childHandler(
                createInitializer(
                    null,
                    channel ->
                        new NettyConnection(
                            channel.eventLoop(),
                            reservedEventLoop,
                            getLocalAddress(),
                            windows,
                            createHandshake(false, false),
                            handlers,
                            null,
                            accepted -> addIfAbsent(connections, accepted))))
            .bind(config.address().host(), config.address().port())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
      reservedEventLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
      throw new IOException(
          "cannot listen on %s: %s".formatted(config.address(), binding.cause()), binding.cause());
    }
    serverChannel = binding.channel();
    localAddress =
        new NodeAddress(
            config.address().host(), ((InetSocketAddress) serverChannel.localAddress()).getPort());
    // One task for both windows, because waking a thread costs more than their work.
    eventLoops.scheduleWithFixedDelay(
        () -> {
          windows.send().admitTransfers();
          windows.receive().admitTransfers();
        },
        0,
        TransferWindow.TICK_MILLIS,
        TimeUnit.MILLISECONDS);
  }

  private static EventLoopGroup createEventLoops(String threadName, int threadCount) {
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        new EventLoopThreadFactory(threadName),
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  /** Binds the port. Connections wait in the listen queue until {@link #startAccepting}. */
  public static NettyTransport bind(TransportConfig config) throws IOException {
    return new NettyTransport(config);
  }

  /** Starts to accept connections. Call it after the handlers are registered. */
  public void startAccepting() {
    serverChannel.config().setAutoRead(true);
  }

  @Override
  public NodeAddress getLocalAddress() {
    return localAddress;
  }

  @Override
  public <M> void registerHandler(Class<M> messageType, MessageHandler<? super M> handler) {
    handlers.register(messageType, handler);
  }

  @Override
  public Connection getConnection(NodeAddress address) {
    return getOrCreateConnection(address, false);
  }

  @Override
  public Connection getReservedConnection(NodeAddress address) {
    return getOrCreateConnection(address, true);
  }

  private Connection getOrCreateConnection(NodeAddress address, boolean isReserved) {
    Map<NodeAddress, NettyConnection> pool = isReserved ? reservedConnections : connections;
    NettyConnection current = pool.get(address);
    if (current != null && !current.isClosed()) {
      return current;
    }
    return createConnection(address, isReserved, created -> addIfAbsent(pool, created));
  }

  /**
   * Initiates a connection that only the caller uses, and must close. Unlike {@link
   * #getConnection}, which can return an accepted one, it always verifies the peer's certificate.
   */
  public Connection openConnection(NodeAddress address) {
    return createConnection(address, false, UnaryOperator.identity());
  }

  /** Connects a new connection, unless {@code selector} returns another one for it. */
  private Connection createConnection(
      NodeAddress address, boolean isReserved, UnaryOperator<NettyConnection> selector) {
    EventLoop eventLoop = isReserved ? reservedEventLoop : eventLoops.next();
    NettyConnection created =
        new NettyConnection(
            eventLoop,
            reservedEventLoop,
            localAddress,
            windows,
            createHandshake(true, isReserved),
            handlers,
            address,
            _ -> {});
    NettyConnection selected = selector.apply(created);
    if (selected == created) {
      NAME_RESOLVERS.execute(() -> resolveAndConnect(eventLoop, created));
    }
    return selected;
  }

  private void resolveAndConnect(EventLoop eventLoop, NettyConnection connection) {
    NodeAddress address = connection.getRemoteAddress();
    try {
      InetSocketAddress resolved =
          new InetSocketAddress(InetAddress.getAllByName(address.host())[0], address.port());
      eventLoop.execute(() -> connect(eventLoop, connection, resolved));
    } catch (UnknownHostException | IllegalArgumentException e) {
      connection.close(e.toString());
    } catch (RejectedExecutionException e) {
      connection.close("the transport is closed");
    }
  }

  private void connect(EventLoop eventLoop, NettyConnection connection, InetSocketAddress address) {
    new Bootstrap()
        .group(eventLoop)
        .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .handler(createInitializer(connection.getRemoteAddress(), _ -> connection))
        .connect(address)
        .addListener(result -> {
          if (!result.isSuccess()) {
            connection.handleConnectFailure(result.cause());
          }
        });
  }

  private static NettyConnection addIfAbsent(
      Map<NodeAddress, NettyConnection> pool, NettyConnection connection) {
    NodeAddress address = connection.getRemoteAddress();
    connection.getCloseFuture().thenRun(() -> pool.remove(address, connection));
    return pool.merge(
        address, connection, (current, added) -> current.isClosed() ? added : current);
  }

  private Handshake createHandshake(boolean isInitiator, boolean isReserved) {
    return new Handshake(nodeSecret, localAddress, isInitiator, isReserved);
  }

  private static SslHandler createTlsHandler(SSLContext context, @Nullable NodeAddress target) {
    SSLEngine engine =
        target == null
            ? context.createSSLEngine()
            : context.createSSLEngine(target.host(), target.port());
    engine.setUseClientMode(target != null);
    if (target != null) {
      SSLParameters parameters = engine.getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      engine.setSSLParameters(parameters);
    }
    SslHandler handler = new SslHandler(engine);
    // A frozen peer accepts no closing alert, and must not delay the close.
    handler.setCloseNotifyFlushTimeoutMillis(1);
    return handler;
  }

  /** {@code target} is the node to which this one connects, or null for an accepted connection. */
  private ChannelInitializer<Channel> createInitializer(
      @Nullable NodeAddress target, Function<Channel, NettyConnection> connectionFactory) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        channel
            .config()
            .setWriteBufferWaterMark(
                new WriteBufferWaterMark(MAX_UNSENT_BYTES / 2, MAX_UNSENT_BYTES));
        channel
            .config()
            .setRecvByteBufAllocator(
                new AdaptiveRecvByteBufAllocator(1024, 16 * 1024, MAX_UNSENT_BYTES));
        if (Epoll.isAvailable()) {
          channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, (long) MAX_UNSENT_BYTES);
          // Ends a half-open connection, so that a peer that returns after a partition is
          // reconnected.
          channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, 15_000);
          channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, 10);
          channel.config().setOption(EpollChannelOption.TCP_KEEPINTVL, 2);
        }
        if (tlsContext != null) {
          channel.pipeline().addLast(createTlsHandler(tlsContext, target));
        }
        channel.pipeline().addLast(connectionFactory.apply(channel));
      }
    };
  }

  @Override
  public boolean hasConnection(NodeAddress address) {
    return connections.containsKey(address);
  }

  @Override
  public void disconnect(NodeAddress address) {
    NettyConnection connection = connections.get(address);
    if (connection != null) {
      connection.close();
    }
  }

  @Override
  public void recordQueryActivity() {
    windows.send().recordQueryActivity();
    windows.receive().recordQueryActivity();
  }

  @Override
  public void close() {
    connections.values().forEach(NettyConnection::close);
    reservedConnections.values().forEach(NettyConnection::close);
    for (EventLoopGroup group : List.of(reservedEventLoop, eventLoops)) {
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
    }
  }

  /** Event loops decode plans recursively, so they need more than the default stack. */
  private static final class EventLoopThreadFactory extends DefaultThreadFactory {
    private static final long STACK_BYTES = 8 << 20;

    EventLoopThreadFactory(String threadName) {
      super(threadName, true);
    }

    @Override
    protected Thread newThread(Runnable task, String name) {
      return new FastThreadLocalThread(threadGroup, task, name, STACK_BYTES);
    }
  }
}
