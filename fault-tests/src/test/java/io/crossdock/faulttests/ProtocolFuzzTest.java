package io.crossdock.faulttests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Shorts;
import io.crossdock.testing.TestCluster;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import javax.net.SocketFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Seeded malformed messages get an error that is not internal, and the master keeps serving. */
@Timeout(300)
class ProtocolFuzzTest {
  private static final int SEED_COUNT = 3_000;
  private static final int READ_TIMEOUT_MILLIS = 30_000;
  private static final String END_MARKER = "end of case";
  private static final int[] TYPE_OIDS = {
    0, 16, 17, 20, 21, 23, 25, 114, 700, 701, 1007, 1009, 1082, 1083, 1114, 1184, 1186, 1231, 1700,
    2249, 2950
  };
  private static final List<String> TEXT_VALUES =
      List.of(
          "-12.5e3",
          "t",
          "2026-03-15 01:02:03+04",
          "1 year 2 days",
          "{1,NULL,\"3\"}",
          "{\"a\": [1]}",
          "\\x00ff",
          "00000000-0000-0000-0000-000000000001");

  private static TestCluster cluster;

  private record Frame(char type, byte[] body) {
    byte[] encodeFrame() {
      return Bytes.concat(
          new byte[] {(byte) type}, Ints.toByteArray(body.length + Integer.BYTES), body);
    }
  }

  /** Lets pgjdbc log in, after which the test uses its socket directly. */
  public static final class CapturingSocketFactory extends SocketFactory {
    private static final AtomicReference<Socket> LAST_SOCKET = new AtomicReference<>();

    @Override
    public Socket createSocket() {
      return LAST_SOCKET.updateAndGet(_ -> new Socket());
    }

    @Override
    public Socket createSocket(String host, int port) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress localAddress, int localPort) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(InetAddress address, int port) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(
        InetAddress address, int port, InetAddress localAddress, int localPort) {
      throw new UnsupportedOperationException();
    }
  }

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = TestCluster.start("protocol-fuzz", "--masters=1", "--workers=1");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void keepsTheSessionAfterMalformedBodies() throws Exception {
    try (Connection _ = openCapturedConnection()) {
      Socket socket = CapturingSocketFactory.LAST_SOCKET.get();
      socket.setSoTimeout(READ_TIMEOUT_MILLIS);
      DataInputStream input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      for (int seed = 0; seed < SEED_COUNT; seed++) {
        Random random = new Random(seed);
        List<Frame> frames = new ArrayList<>(createFrames(random));
        int index = random.nextInt(frames.size());
        switch (random.nextInt(4)) {
          case 0 -> frames.remove(index);
          case 1 ->
              frames.set(
                  index,
                  new Frame(
                      frames.get(index).type(), mutateBytes(frames.get(index).body(), random)));
          default -> {} // Only the parameter's value is malformed.
        }
        frames.add(new Frame('S', new byte[0]));
        frames.add(new Frame('Q', encodeString("SELECT '" + END_MARKER + "'")));
        socket.getOutputStream().write(encodeFrames(frames));
        for (String reply = ""; !reply.contains(END_MARKER); ) {
          reply =
              (char) input.readByte()
                  + new String(input.readNBytes(input.readInt() - Integer.BYTES), UTF_8);
          assertThat(reply).as("seed %d", seed).doesNotContain("CXX000", "FATAL");
        }
      }
    }
  }

  @Test
  void closesTheConnectionAfterMalformedFraming() throws Exception {
    int port = Integer.parseInt(cluster.getEnvironment().get("PGPORT"));
    byte[] startupBody = Bytes.concat(Ints.toByteArray(3 << 16), encodeString("user\0admin\0"));
    byte[] login =
        Bytes.concat(
            Ints.toByteArray(startupBody.length + Integer.BYTES),
            startupBody,
            encodeFrames(
                List.of(
                    new Frame(
                        'p',
                        Bytes.concat(
                            encodeString("SCRAM-SHA-256"),
                            Ints.toByteArray(11),
                            "n,,n=,r=abc".getBytes(UTF_8))),
                    new Frame('p', ("c=biws,r=abc,p=" + "A".repeat(43) + "=").getBytes(UTF_8)))));
    for (int seed = 0; seed < SEED_COUNT / 20; seed++) {
      Random random = new Random(seed);
      try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
        assertThat(exchangeBytes(socket, mutateBytes(login, random)))
            .as("seed %d", seed)
            .doesNotContain("CXX000", "server_version");
      }
      try (Connection connection = openCapturedConnection()) {
        byte[] bytes = mutateBytes(encodeFrames(createFrames(random)), random);
        assertThat(exchangeBytes(CapturingSocketFactory.LAST_SOCKET.get(), bytes))
            .as("seed %d", seed)
            .doesNotContain("CXX000");
        connection.abort(Runnable::run);
      }
    }
    assertThat(cluster.queryRows("SELECT 1")).containsExactly("1");
  }

  private static Connection openCapturedConnection() throws SQLException {
    return DriverManager.getConnection(
        cluster.getJdbcUrl() + "&socketFactory=" + CapturingSocketFactory.class.getName());
  }

  /** Returns everything that the server sends until it closes the connection. */
  private static String exchangeBytes(Socket socket, byte[] bytes) throws IOException {
    socket.setSoTimeout(READ_TIMEOUT_MILLIS);
    socket.getOutputStream().write(bytes);
    socket.shutdownOutput();
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
  }

  /** Returns a well-formed extended query whose parameter has a random type, format and value. */
  private static List<Frame> createFrames(Random random) {
    boolean isBinary = random.nextBoolean();
    byte[] value =
        isBinary
            ? createBinaryValue(random)
            : mutateBytes(
                TEXT_VALUES.get(random.nextInt(TEXT_VALUES.size())).getBytes(UTF_8), random);
    byte[] oid = Ints.toByteArray(TYPE_OIDS[random.nextInt(TYPE_OIDS.length)]);
    byte[] unnamed = encodeString("");
    return List.of(
        new Frame('P', Bytes.concat(unnamed, encodeString("SELECT $1"), encodeShort(1), oid)),
        new Frame('D', encodeString("S")),
        new Frame(
            'B',
            Bytes.concat(
                unnamed,
                unnamed,
                encodeShort(1),
                encodeShort(isBinary ? 1 : 0),
                encodeShort(1),
                Ints.toByteArray(value.length),
                value,
                encodeShort(1),
                encodeShort(random.nextInt(2)))),
        new Frame('D', encodeString("P")),
        new Frame('E', Bytes.concat(unnamed, Ints.toByteArray(random.nextInt(3) - 1))),
        new Frame('C', encodeString("P")),
        new Frame('Q', encodeString("SELECT 1, 'a'")));
  }

  /** Favours the lengths of the fixed-size types, and the words that headers and extremes have. */
  private static byte[] createBinaryValue(Random random) {
    int[] words = {0, 1, 1, -1, Integer.MAX_VALUE, Integer.MIN_VALUE, random.nextInt()};
    int[] wordCounts = {0, 1, 1, 2, 2, 3, 4, 4, 7};
    return Bytes.concat(
        Stream.generate(() -> Ints.toByteArray(words[random.nextInt(words.length)]))
            .limit(wordCounts[random.nextInt(wordCounts.length)])
            .toArray(byte[][]::new));
  }

  private static byte[] mutateBytes(byte[] bytes, Random random) {
    byte[] mutated =
        random.nextInt(4) == 0
            ? Arrays.copyOf(bytes, random.nextInt(bytes.length + 4))
            : bytes.clone();
    for (int count = random.nextInt(3); count > 0 && mutated.length > 0; count--) {
      mutated[random.nextInt(mutated.length)] =
          (byte) (random.nextBoolean() ? random.nextInt(3) - 1 : random.nextInt());
    }
    return mutated;
  }

  private static byte[] encodeFrames(List<Frame> frames) {
    return Bytes.concat(frames.stream().map(Frame::encodeFrame).toArray(byte[][]::new));
  }

  private static byte[] encodeString(String text) {
    return (text + "\0").getBytes(UTF_8);
  }

  private static byte[] encodeShort(int value) {
    return Shorts.toByteArray((short) value);
  }
}
