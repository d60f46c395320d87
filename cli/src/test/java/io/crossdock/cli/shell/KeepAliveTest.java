package io.crossdock.cli.shell;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class KeepAliveTest {
  @Test
  void connectionToASilentMasterHasAShortKeepAliveTimer() throws Exception {
    try (ServerSocket master = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      ConnectionSettings settings =
          new ConnectionSettings(
              "jdbc:postgresql://127.0.0.1:%d/crossdock".formatted(master.getLocalPort()),
              Map.of("user", "admin", "sslmode", "disable"));
      Thread.startVirtualThread(new FutureTask<>(settings::openConnection));
      master.setSoTimeout(60_000);
      try (Socket client = master.accept()) {
        // Timer 2 is the keepalive timer. Three hexadecimal digits hold at most 41 s.
        Pattern shortTimer =
            Pattern.compile(
                ":%04X \\w+:%04X 01 \\S+ 02:00000"
                    .formatted(client.getPort(), master.getLocalPort()));
        Instant deadline = Instant.now().plusSeconds(60);
        while (!shortTimer.matcher(readSocketTables()).find()) {
          assertThat(Instant.now()).as("the start of the keepalive timer").isBefore(deadline);
          Thread.sleep(100);
        }
      }
    }
  }

  private static String readSocketTables() throws IOException {
    StringBuilder tables = new StringBuilder();
    for (Path path : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
      tables.append(Files.exists(path) ? Files.readString(path) : "");
    }
    return tables.toString();
  }
}
