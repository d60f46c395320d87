package io.crossdock.frontend.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.crossdock.master.result.PreparedStatement;
import io.crossdock.master.session.Session;
import io.crossdock.master.session.TransactionStatus;
import io.crossdock.sql.ParsedStatement;
import io.crossdock.sql.api.SqlParser;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class QueryProcessorTest {
  /**
   * Only {@link Session#prepare} reads from a quorum, and the Parse of EXECUTE does not call it.
   */
  @Test
  void messageAfterTheParseOfExecuteNeedsItsOwnQuorumRead() throws IOException {
    assertThat(isNextMessagePipelined("SELECT 1")).isTrue();
    assertThat(isNextMessagePipelined("EXECUTE p")).isFalse();
  }

  /** Sends a named Parse and a Terminate in one packet. */
  private static boolean isNextMessagePipelined(String sql) throws IOException {
    List<Boolean> declarations = new ArrayList<>();
    Session session =
        Reflection.newProxy(
            Session.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "setPipelined" -> declarations.add((Boolean) arguments[0]);
                  case "parse" -> SqlParser.parseStatements((String) arguments[0]);
                  case "prepare" ->
                      new PreparedStatement((ParsedStatement) arguments[0], List.of(), null);
                  case "getTransactionStatus" -> TransactionStatus.IDLE;
                  case "getIdleTimeout" -> Duration.ZERO;
                  case "getReportedSettings" -> Map.of();
                  case "drainNotices" -> List.of();
                  case "getLastSavepointId" -> 0L;
                  default -> null;
                });
    ByteArrayOutputStream packet = new ByteArrayOutputStream();
    writeMessage(packet, 'P', "name\0" + sql + "\0\0\0");
    writeMessage(packet, 'X', "");
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket client = new Socket(server.getInetAddress(), server.getLocalPort());
        Socket accepted = server.accept()) {
      client.getOutputStream().write(packet.toByteArray());
      new QueryProcessor(
              session,
              new MessageReader(accepted),
              new MessageWriter(OutputStream.nullOutputStream()),
              new SessionDrain(System::nanoTime))
          .processMessages();
    }
    assertThat(declarations).hasSize(2);
    return declarations.getLast();
  }

  private static void writeMessage(OutputStream packet, char type, String body) throws IOException {
    DataOutputStream output = new DataOutputStream(packet);
    output.writeByte(type);
    output.writeInt(Integer.BYTES + body.length());
    output.writeBytes(body);
  }
}
