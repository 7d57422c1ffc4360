package io.isochron.console.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.run.Scheduler;
import io.isochron.core.run.SystemScheduler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class HttpServerTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final String GOOD =
      "POST /a?b HTTP/1.1\r\nConnection: close\r\nAuthorization: bearer t\r\nContent-Length: 8\r\n\r\nuser=a+b";

  private final List<Throwable> halts = new CopyOnWriteArrayList<>();
  private final Scheduler scheduler = new SystemScheduler(1, halts::add);

  @AfterEach
  void nothingStoppedTheNode() {
    assertThat(halts).isEmpty();
  }

  private HttpServer start(SslContext tls) {
    return HttpServer.start(
        new InetSocketAddress(LOOPBACK, 0),
        tls,
        scheduler,
        request ->
            Response.text(
                200, request.route() + "|" + request.token() + "|" + request.field("user")));
  }

  private static Socket connect(HttpServer server) throws IOException {
    return new Socket(LOOPBACK, server.address().getPort());
  }

  private static String exchange(Socket socket, String request) throws IOException {
    try (socket) {
      socket.getOutputStream().write(request.getBytes(ISO_8859_1));
      return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    }
  }

  @Test
  void requestsPastTheLimitsAreRefused() throws IOException {
    try (HttpServer server = start(null)) {
      assertThat(exchange(connect(server), GOOD)).endsWith("POST /a|t|a b\n");
      assertThat(exchange(connect(server), GOOD.replace("a+b", "%zz"))).contains(" 400 ");
      assertThat(exchange(connect(server), "GET /" + "x".repeat(5000) + " HTTP/1.1\r\n\r\n"))
          .contains(" 400 ");
      assertThat(
              exchange(
                  connect(server),
                  "POST / HTTP/1.1\r\nConnection: close\r\nContent-Length: 9000\r\n\r\n"))
          .contains(" 413 ");
    }
  }

  @Test
  void aClientThatClosesItsSendingSideIsAnswered() throws IOException {
    try (HttpServer server = start(null)) {
      for (int i = 0; i < 20; i++) {
        try (Socket socket = connect(server)) {
          socket.getOutputStream().write("GET /a HTTP/1.1\r\n\r\n".getBytes(ISO_8859_1));
          socket.shutdownOutput();
          assertThat(new String(socket.getInputStream().readAllBytes(), ISO_8859_1))
              .endsWith("GET /a||\n");
        }
      }
    }
  }

  @Test
  void aHeadIsAGetWithoutItsBody() throws IOException {
    try (HttpServer server = start(null)) {
      assertThat(exchange(connect(server), "HEAD /a HTTP/1.1\r\nConnection: close\r\n\r\n"))
          .contains(" 200 ", "content-length: " + "GET /a||\n".length())
          .endsWith("\r\n\r\n");
    }
  }

  @Test
  void silentConnectionsCannotKeepOthersOut() throws IOException {
    List<Socket> silent = new ArrayList<>();
    try (HttpServer server = start(null)) {
      while (silent.size() < HttpServer.MAX_CONNECTIONS) {
        silent.add(connect(server));
      }

      assertThat(exchange(connect(server), GOOD)).contains(" 200 ");
      assertThat(silent.getFirst().getInputStream().read()).isEqualTo(-1);
    } finally {
      for (Socket socket : silent) {
        socket.close();
      }
    }
  }

  @Test
  void mangledRequestsStopNothing() throws IOException {
    long seed = Long.getLong("seed", new Random().nextLong());
    System.out.println("-Dseed=" + seed);
    Random random = new Random(seed);
    int resets = 0;
    try (HttpServer server = start(null)) {
      for (int i = 0; i < 300; i++) {
        byte[] request = GOOD.getBytes(ISO_8859_1);
        request[random.nextInt(request.length)] = (byte) (i % 2 == 0 ? '%' : random.nextInt());
        try (Socket socket = connect(server)) {
          socket.getOutputStream().write(request);
          socket.shutdownOutput();
          var _ = socket.getInputStream().readAllBytes();
        } catch (SocketException reset) {
          resets++;
        }
      }
      assertThat(exchange(connect(server), GOOD)).as("after %d resets", resets).contains(" 200 ");
    }
  }

  @Test
  void withTlsNothingIsAnsweredInTheClear() throws Exception {
    X509Bundle own =
        new CertificateBuilder()
            .subject("CN=node")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    SSLContext trusting = SSLContext.getInstance("TLS");
    trusting.init(null, own.toTrustManagerFactory().getTrustManagers(), null);
    try (HttpServer server =
        start(SslContextBuilder.forServer(own.toKeyManagerFactory()).build())) {
      assertThat(exchange(connect(server), GOOD)).doesNotContain("HTTP");
      assertThat(
              exchange(
                  trusting.getSocketFactory().createSocket(LOOPBACK, server.address().getPort()),
                  GOOD))
          .contains(" 200 ");
    }
  }
}
