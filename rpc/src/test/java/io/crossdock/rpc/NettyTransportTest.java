package io.crossdock.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NettyTransportTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  sealed interface Message {}

  record Echo(int sequence) implements Message {}

  record Ignore() implements Message {}

  record Fail() implements Message {}

  private final List<NettyTransport> transports = new ArrayList<>();
  private final BlockingQueue<Integer> received = new LinkedBlockingQueue<>();

  @AfterEach
  void closeTransports() {
    transports.forEach(NettyTransport::close);
  }

  private NettyTransport startTransport(String secret) throws IOException {
    return startTransport(secret, "127.0.0.1");
  }

  private NettyTransport startTransport(String secret, String host) throws IOException {
    NettyTransport transport =
        NettyTransport.bind(new TransportConfig(new NodeAddress(host, 0), secret, 1));
    transports.add(transport);
    transport.registerHandler(
        Message.class,
        (message, context) -> {
          switch (message) {
            case Echo echo -> {
              received.add(echo.sequence());
              context.reply(echo, ByteBuffer.wrap(context.getPayload()));
            }
            case Ignore _ -> {}
            case Fail _ -> throw new IllegalStateException("handler failed");
          }
        });
    transport.startAccepting();
    return transport;
  }

  private Connection connect() throws IOException {
    return startTransport("secret").getConnection(startTransport("secret").getLocalAddress());
  }

  private static RpcException.Reason getFailureReason(CompletableFuture<?> future) {
    return ((RpcException) Failures.unwrap(future.handle((_, failure) -> failure).join()))
        .getReason();
  }

  @Test
  void reportsOnlyARefusalAsRefused() throws IOException {
    NettyTransport client = startTransport("secret");
    NettyTransport server = startTransport("other secret");
    Supplier<RpcException> probe =
        () ->
            (RpcException)
                Failures.unwrap(
                    client
                        .getConnection(server.getLocalAddress())
                        .request(Lane.CONTROL, new Echo(1), Echo.class, TIMEOUT)
                        .handle((_, failure) -> failure)
                        .join());
    assertThat(probe.get().isConnectionRefused()).isFalse();
    server.close();
    assertThat(Stream.generate(probe).limit(1000).anyMatch(RpcException::isConnectionRefused))
        .isTrue();
  }

  @Test
  void concatenatesPayloadAcrossFrames() throws IOException {
    byte[] bytes = new byte[3_000_001];
    new Random(1).nextBytes(bytes);
    Response<Echo> response =
        connect()
            .request(
                Lane.BULK,
                new Echo(7),
                Echo.class,
                TIMEOUT,
                ByteBuffer.wrap(bytes, 0, 10),
                ByteBuffer.wrap(bytes, 10, bytes.length - 10))
            .join();
    assertThat(response.message()).isEqualTo(new Echo(7));
    assertThat(response.payload()).isEqualTo(bytes);
  }

  @Test
  void deliversLargeMessagesOfAllLanesBetweenHosts() throws IOException {
    // Different host names enable flow control.
    NettyTransport client = startTransport("secret", "localhost");
    Connection surviving = client.getConnection(startTransport("secret").getLocalAddress());
    Connection failing = client.getConnection(startTransport("secret").getLocalAddress());
    byte[] bytes = new byte[300_000];
    new Random(2).nextBytes(bytes);
    List<CompletableFuture<Response<Echo>>> replies = new ArrayList<>();
    for (int sequence = 0; sequence < 120; sequence++) {
      Lane lane = Lane.values()[sequence % Lane.values().length];
      Echo echo = new Echo(sequence);
      failing.request(lane, echo, Echo.class, TIMEOUT, ByteBuffer.wrap(bytes));
      replies.add(surviving.request(lane, echo, Echo.class, TIMEOUT, ByteBuffer.wrap(bytes)));
    }
    replies.getFirst().join();
    transports.getLast().close();
    for (int sequence = 0; sequence < replies.size(); sequence++) {
      assertThat(replies.get(sequence).join().message()).isEqualTo(new Echo(sequence));
      assertThat(replies.get(sequence).join().payload()).isEqualTo(bytes);
    }
  }

  @Test
  void keepsOrderWithinLane() throws Exception {
    Connection connection = connect();
    for (int sequence = 0; sequence < 2_000; sequence++) {
      connection.send(Lane.STREAM, new Echo(sequence), ByteBuffer.allocate(sequence % 7 * 20_000));
    }
    for (int sequence = 0; sequence < 2_000; sequence++) {
      assertThat(received.take()).isEqualTo(sequence);
    }
  }

  @Test
  void controlMessageOvertakesQueuedBulkData() throws Exception {
    NettyTransport server =
        NettyTransport.bind(new TransportConfig(new NodeAddress("127.0.0.1", 0), "secret", 1));
    transports.add(server);
    server.registerHandler(Echo.class, (echo, _) -> received.add(echo.sequence()));
    Connection connection = startTransport("secret").getConnection(server.getLocalAddress());
    connection.send(Lane.BULK, new Echo(1), ByteBuffer.allocate(1 << 20));
    connection.send(Lane.CONTROL, new Echo(2));
    server.startAccepting();
    assertThat(List.of(received.take(), received.take())).containsExactly(2, 1);
  }

  @Test
  void rejectsDifferentSecret() throws IOException {
    Connection connection =
        startTransport("first").getConnection(startTransport("second").getLocalAddress());
    assertThat(getFailureReason(connection.request(Lane.CONTROL, new Echo(1), Echo.class, TIMEOUT)))
        .isEqualTo(RpcException.Reason.CONNECTION_CLOSED);
    assertThat(received).isEmpty();
  }

  @Test
  void reportsTimeoutRemoteFailureAndClose() throws IOException {
    Connection connection = connect();
    assertThat(
            getFailureReason(
                connection.request(Lane.CONTROL, new Ignore(), Echo.class, Duration.ofMillis(20))))
        .isEqualTo(RpcException.Reason.TIMEOUT);
    assertThat(getFailureReason(connection.request(Lane.CONTROL, new Fail(), Echo.class, TIMEOUT)))
        .isEqualTo(RpcException.Reason.REMOTE_FAILURE);
    CompletableFuture<?> pending =
        connection.request(Lane.CONTROL, new Ignore(), Echo.class, TIMEOUT);
    transports.getLast().close();
    assertThat(getFailureReason(pending)).isEqualTo(RpcException.Reason.CONNECTION_CLOSED);
    connection.getCloseFuture().join();
  }

  @Test
  void reusesAcceptedConnection() throws IOException {
    Connection connection = connect();
    connection.request(Lane.CONTROL, new Echo(1), Echo.class, TIMEOUT).join();
    Connection reverse =
        transports.getLast().getConnection(transports.getFirst().getLocalAddress());
    connection.close();
    reverse.getCloseFuture().join();
    assertThat(reverse.isClosed()).isTrue();
  }
}
