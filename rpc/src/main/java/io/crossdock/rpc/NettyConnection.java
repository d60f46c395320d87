package io.crossdock.rpc;

import io.crossdock.rpc.Envelope.Kind;
import io.crossdock.rpc.RpcException.Reason;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.net.ConnectException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Connection} over one TCP socket. All socket work runs on {@code eventLoop}. */
final class NettyConnection extends ByteToMessageDecoder implements Connection {
  private static final Logger LOG = LoggerFactory.getLogger(NettyConnection.class);
  private static final long HANDSHAKE_TIMEOUT_SECONDS = 10;

  private volatile EventLoop eventLoop;
  private final EventLoop reservedEventLoop;
  private final NodeAddress localAddress;
  private final FlowControl flowControl;
  private final Handshake handshake;
  private final HandlerRegistry handlers;
  private final Consumer<NettyConnection> authenticationListener;
  private final FrameWriter frameWriter = new FrameWriter();
  private final FrameReader frameReader = new FrameReader(this::handleMessage);
  private final Map<Long, CompletableFuture<Response<Envelope>>> pendingRequests =
      new ConcurrentHashMap<>();
  private final AtomicLong nextRequestId = new AtomicLong();
  private final AtomicBoolean writeScheduled = new AtomicBoolean();
  private final CompletableFuture<Void> closeFuture = new CompletableFuture<>();
  private volatile @Nullable NodeAddress remoteAddress;
  private volatile @Nullable Channel channel;
  private volatile @Nullable String closeReason;
  private volatile boolean authenticated;
  private volatile boolean isRefused;
  private boolean isChangingEventLoop;

  /**
   * Creates a connection; {@code remoteAddress} is null for an accepted one until its handshake
   * ends.
   */
  NettyConnection(
      EventLoop eventLoop,
      EventLoop reservedEventLoop,
      NodeAddress localAddress,
      FlowControl.Windows windows,
      Handshake handshake,
      HandlerRegistry handlers,
      @Nullable NodeAddress remoteAddress,
      Consumer<NettyConnection> authenticationListener) {
    this.eventLoop = eventLoop;
    this.reservedEventLoop = reservedEventLoop;
    this.localAddress = localAddress;
    flowControl =
        new FlowControl(
            windows,
            (lane, signal) ->
                enqueue(lane, new Envelope(Kind.FLOW_CONTROL, 0, "", RecordCodec.encode(signal))));
    this.handshake = handshake;
    this.handlers = handlers;
    this.remoteAddress = remoteAddress;
    this.authenticationListener = authenticationListener;
  }

  @Override
  public NodeAddress getRemoteAddress() {
    return Objects.requireNonNull(remoteAddress);
  }

  @Override
  public int getWireVersion() {
    return handshake.getWireVersion();
  }

  @Override
  public void send(Lane lane, Object message, ByteBuffer... payload) {
    EncodedMessage encoded = EncodedMessage.of(message);
    enqueue(
        lane,
        new Envelope(
            encoded.isCompressed() ? Kind.COMPRESSED_ONE_WAY : Kind.ONE_WAY,
            0,
            RecordCodec.getTypeTag(encoded.message().getClass()),
            encoded.bytes()),
        payload);
  }

  @Override
  public <R> CompletableFuture<Response<R>> request(
      Lane lane, Object message, Class<R> responseType, Duration timeout, ByteBuffer... payload) {
    long requestId = nextRequestId.incrementAndGet();
    String typeName = RecordCodec.getTypeTag(message.getClass());
    Envelope envelope =
        new Envelope(Kind.REQUEST, requestId, typeName, RecordCodec.encode(message));
    CompletableFuture<Response<Envelope>> reply = new CompletableFuture<>();
    CompletableFuture<Response<R>> result =
        reply.thenApply(response ->
            new Response<>(
                RecordCodec.decode(response.message().body(), responseType), response.payload()));
    pendingRequests.put(requestId, reply);
    reply.whenComplete((_, _) -> pendingRequests.remove(requestId));
    enqueue(lane, envelope, payload);
    try {
      ScheduledFuture<?> timer =
          eventLoop.schedule(
              () ->
                  reply.completeExceptionally(
                      new RpcException(
                          Reason.TIMEOUT,
                          "%s to %s had no reply within %d ms"
                              .formatted(typeName, remoteAddress, timeout.toMillis()))),
              timeout.toNanos(),
              TimeUnit.NANOSECONDS);
      reply.whenComplete((_, _) -> timer.cancel(false));
    } catch (RejectedExecutionException e) {
      close("the transport is closed");
    }
    if (isClosed()) {
      reply.completeExceptionally(createClosedException());
    }
    return result;
  }

  private void enqueue(Lane lane, Envelope envelope, ByteBuffer... payload) {
    if (isClosed()) {
      return;
    }
    ByteBuf message = FrameWriter.encodeMessage(envelope, payload);
    Runnable sendMessage =
        () -> {
          frameWriter.enqueue(lane, message);
          scheduleWrite();
        };
    long payloadBytes = FrameWriter.countBytes(payload);
    // One-way messages keep their order, so they bypass the windows.
    if (payloadBytes >= FlowControl.MIN_PAYLOAD_BYTES
        && lane.isWindowed()
        && (envelope.kind() == Kind.REQUEST || envelope.kind() == Kind.RESPONSE)
        && localAddress.isRemoteFrom(getRemoteAddress())) {
      runOnEventLoop(() -> {
        if (!isClosed()) {
          flowControl.offerMessage(lane, getRemoteAddress(), payloadBytes, sendMessage);
        }
      });
    } else {
      sendMessage.run();
    }
  }

  private void scheduleWrite() {
    if (writeScheduled.compareAndSet(false, true)) {
      runOnEventLoop(this::writeFrames);
    }
  }

  private void runOnEventLoop(Runnable action) {
    try {
      eventLoop.execute(action);
    } catch (RejectedExecutionException e) {
      close("the transport is closed");
    }
  }

  private void writeFrames() {
    writeScheduled.set(false);
    Channel currentChannel = channel;
    if (authenticated && currentChannel != null) {
      frameWriter.writeFrames(currentChannel);
    }
  }

  @Override
  public boolean isClosed() {
    return closeReason != null;
  }

  @Override
  public CompletableFuture<Void> getCloseFuture() {
    return closeFuture;
  }

  @Override
  public void close() {
    close("closed locally");
  }

  /** Closes the socket after offering it the queued messages. Callbacks run on the event loop. */
  void close(String reason) {
    if (isClosed()) {
      return;
    }
    closeReason = reason;
    try {
      eventLoop.execute(() -> {
        writeFrames();
        releaseResources();
      });
    } catch (RejectedExecutionException e) {
      releaseResources();
    }
  }

  void handleConnectFailure(Throwable cause) {
    // A ConnectException has no error code, and also reports a prohibited or discarding route.
    isRefused =
        cause instanceof ConnectException
            && String.valueOf(cause.getMessage()).contains("Connection refused");
    close(String.valueOf(cause));
  }

  private void releaseResources() {
    Channel currentChannel = channel;
    if (currentChannel != null && currentChannel.isOpen()) {
      currentChannel.close();
    }
    flowControl.cancelTransfers();
    frameWriter.clear();
    pendingRequests.values().forEach(reply -> reply.completeExceptionally(createClosedException()));
    closeFuture.complete(null);
  }

  private RpcException createClosedException() {
    return new RpcException(
        Reason.CONNECTION_CLOSED,
        "connection to %s is closed: %s".formatted(remoteAddress, closeReason),
        isRefused);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    channel = context.channel();
    if (isClosed()) {
      context.close();
      return;
    }
    handshake.sendGreeting(context.channel());
    eventLoop.schedule(
        () -> {
          if (!authenticated) {
            close("the handshake did not end within %d s".formatted(HANDSHAKE_TIMEOUT_SECONDS));
          }
        },
        HANDSHAKE_TIMEOUT_SECONDS,
        TimeUnit.SECONDS);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    close("closed by the peer");
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (context.channel().isWritable()) {
      scheduleWrite();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException
        || cause.getCause() instanceof Handshake.VersionMismatchException)) {
      LOG.warn("Closing the connection to {}", context.channel().remoteAddress(), cause);
    }
    close(cause.toString());
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws IOException, GeneralSecurityException {
    if (isClosed()) {
      input.skipBytes(input.readableBytes());
    } else if (authenticated) {
      frameReader.readFrame(input);
    } else if (!isChangingEventLoop) {
      NodeAddress advertisedAddress = handshake.receive(context.channel(), input);
      if (advertisedAddress != null) {
        remoteAddress = Objects.requireNonNullElse(remoteAddress, advertisedAddress);
        if (handshake.isReservedByPeer()) {
          moveToReservedEventLoop(context);
        } else {
          authenticated = true;
          authenticationListener.accept(this);
          scheduleWrite();
        }
      }
    }
  }

  /** No message is read before the move has ended, so nothing else refers to this connection. */
  private void moveToReservedEventLoop(ChannelHandlerContext context) {
    Channel accepted = context.channel();
    isChangingEventLoop = true;
    accepted
        .deregister()
        .addListener(_ -> {
          eventLoop = reservedEventLoop;
          reservedEventLoop
              .register(accepted)
              .addListener(_ -> {
                authenticated = true;
                // Decodes the messages that arrived with the handshake.
                try {
                  channelRead(context, Unpooled.EMPTY_BUFFER);
                  channelReadComplete(context);
                } catch (Exception e) {
                  exceptionCaught(context, e);
                }
              });
        });
  }

  private void handleMessage(Lane lane, Envelope envelope, byte[] payload) {
    switch (envelope.kind()) {
      // An exception closes the connection, so both sides notice that the message had no effect.
      case ONE_WAY, COMPRESSED_ONE_WAY ->
          handlers.dispatch(envelope, new ReceivedMessage(lane, envelope, payload));
      case REQUEST -> {
        ReceivedMessage context = new ReceivedMessage(lane, envelope, payload);
        try {
          handlers.dispatch(envelope, context);
        } catch (RuntimeException e) {
          context.replyFailure(e);
        }
      }
      case RESPONSE, FAILURE -> completeRequest(envelope, payload);
      case FLOW_CONTROL ->
          flowControl.handleSignal(
              getRemoteAddress(), RecordCodec.decode(envelope.body(), FlowControl.Signal.class));
    }
  }

  private void completeRequest(Envelope envelope, byte[] payload) {
    CompletableFuture<Response<Envelope>> reply = pendingRequests.get(envelope.requestId());
    if (reply == null) {
      return; // The request has timed out.
    }
    if (envelope.kind() == Kind.RESPONSE) {
      reply.complete(new Response<>(envelope, payload));
    } else {
      reply.completeExceptionally(
          new RpcException(
              Reason.REMOTE_FAILURE,
              "%s: %s"
                  .formatted(remoteAddress, new String(envelope.body(), StandardCharsets.UTF_8))));
    }
  }

  private final class ReceivedMessage implements MessageContext {
    private final Lane lane;
    private final boolean isRequest;
    private final long requestId;
    private final byte[] payload;

    ReceivedMessage(Lane lane, Envelope envelope, byte[] payload) {
      this.lane = lane;
      this.isRequest = envelope.kind() == Kind.REQUEST;
      this.requestId = envelope.requestId();
      this.payload = payload;
    }

    @Override
    public Connection getConnection() {
      return NettyConnection.this;
    }

    @Override
    public byte[] getPayload() {
      return payload;
    }

    @Override
    public void reply(Object response, ByteBuffer... responsePayload) {
      if (isRequest) {
        enqueue(
            lane,
            new Envelope(Kind.RESPONSE, requestId, "", RecordCodec.encode(response)),
            responsePayload);
      }
    }

    @Override
    public void replyFailure(Throwable cause) {
      if (isRequest) {
        Throwable failure = Failures.unwrap(cause);
        enqueue(
            lane,
            new Envelope(
                Kind.FAILURE, requestId, "", failure.toString().getBytes(StandardCharsets.UTF_8)));
      }
    }
  }
}
