package io.isochron.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A server in a process of its own, under a low limit on open files. */
class FewDescriptorsTest {
  private static final int LIMIT = 512;
  private static final String PORT = "port ";

  private final List<RawClient> clients = new ArrayList<>();
  private Process process;

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void moreSilentConnectionsThanItHasDescriptorsKeepNoClientOut() throws IOException {
    process =
        new ProcessBuilder(
                "sh",
                "-c",
                "ulimit -n " + LIMIT + " && exec \"$@\"",
                "-",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx128m",
                "-cp",
                System.getProperty("java.class.path"),
                Server.class.getName())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    String port =
        process
            .inputReader(UTF_8)
            .lines()
            .filter(line -> line.startsWith(PORT))
            .findFirst()
            .orElseThrow();
    InetSocketAddress address =
        new InetSocketAddress(
            InetAddress.getLoopbackAddress(), Integer.parseInt(port.substring(PORT.length())));

    while (clients.size() <= LIMIT + 50) {
      clients.add(new RawClient(address));
    }

    assertThat(clients.getLast().logIn().send('Q', "count 1").untilReady()).endsWith("Z(I)");
  }

  @AfterEach
  void stop() throws IOException {
    process.destroyForcibly();
    for (RawClient client : List.copyOf(clients)) {
      client.close();
    }
  }

  /** Serves until its input ends. */
  static final class Server extends ServerTest {
    public static void main(String[] arguments) throws IOException {
      Server running = new Server();
      running.restart(null, 10, Duration.ofHours(1));
      System.out.println(PORT + running.server.address().getPort());
      var _ = System.in.readAllBytes();
    }
  }
}
