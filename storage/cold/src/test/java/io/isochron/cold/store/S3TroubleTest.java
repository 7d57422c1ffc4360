package io.isochron.cold.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Against a server on loopback that gives scripted replies. */
@Timeout(60)
class S3TroubleTest {
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  private static final byte[] BYTES = "abc".getBytes(UTF_8);
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final Queue<HttpHandler> script = new ConcurrentLinkedQueue<>();
  private final List<Headers> requests = new CopyOnWriteArrayList<>();
  private final List<String> methods = new CopyOnWriteArrayList<>();
  private final List<HttpServer> servers = new ArrayList<>();

  @AfterEach
  void stop() {
    servers.forEach(server -> server.stop(0));
  }

  /** Once the script has run out, it answers 200. */
  private URI serve(HttpServer server, String scheme) {
    server.createContext(
        "/",
        exchange -> {
          requests.add(exchange.getRequestHeaders());
          boolean ofVersion = exchange.getRequestURI().toString().contains("versionId=");
          methods.add(exchange.getRequestMethod() + (ofVersion ? " version" : ""));
          exchange.getRequestBody().readAllBytes();
          HttpHandler next = script.poll();
          (next == null ? reply(200, "abc") : next).handle(exchange);
        });
    server.start();
    servers.add(server);
    return URI.create(scheme + "://127.0.0.1:" + server.getAddress().getPort());
  }

  private static HttpHandler reply(int status, String body) {
    return exchange -> {
      exchange.sendResponseHeaders(status, body.length());
      exchange.getResponseBody().write(body.getBytes(UTF_8));
      exchange.close();
    };
  }

  private static void cutShort(HttpExchange exchange) throws IOException {
    exchange.sendResponseHeaders(206, BYTES.length);
    exchange.getResponseBody().write('a');
    exchange.getResponseBody().flush();
    exchange.close();
  }

  private static S3Store store(URI endpoint, @Nullable Path authority, Duration patience) {
    return new S3Store(
        new S3Store.Bucket(endpoint, "eu-west-1", "b1"),
        new S3Store.Access("key", "secret", "token", authority),
        patience,
        Duration.ofSeconds(2),
        InstantSource.system());
  }

  private S3Store store() throws IOException {
    return store(serve(HttpServer.create(ANY_PORT, 0), "http"), null, PATIENCE);
  }

  @Test
  void passingTroubleIsWaitedOut() throws IOException {
    S3Store store = store();
    script.addAll(
        List.of(
            reply(503, "<Error><Code>SlowDown</Code></Error>"),
            reply(504, "<html>Gateway Timeout"),
            reply(429, "later"),
            reply(400, "<Error><Code>RequestTimeout</Code></Error>"),
            reply(409, "<Error><Code>OperationAborted</Code></Error>"),
            reply(307, "<Error><Code>TemporaryRedirect</Code></Error>"),
            S3TroubleTest::cutShort));
    assertThat(store.read("a", 0, 3)).isEqualTo(BYTES);
    assertThat(requests).hasSize(8);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<Error><Code>InternalError</Code></Error>",
        "<html><IsTruncated>false</IsTruncated></html>",
        " ",
        "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>z</Key></Contents>",
        "<ListBucketResult></ListBucketResult>",
        "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
        "<ListBucketResult><IsTruncated>false</IsTruncated><Contents/></ListBucketResult>"
      })
  void aListingThatIsNotWholeIsAskedForAgainAndNeverTakenForEmpty(String body) throws IOException {
    URI endpoint = serve(HttpServer.create(ANY_PORT, 0), "http");
    script.add(reply(200, body));
    assertThatThrownBy(() -> store(endpoint, null, Duration.ZERO).list(""))
        .hasMessageContaining("cannot be reached");
    script.add(reply(200, body));
    script.add(
        reply(
            200,
            "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>a</Key></Contents></ListBucketResult>"));
    assertThat(store(endpoint, null, PATIENCE).list("")).containsExactly("a");
  }

  @Test
  void aBodyMayEndWithItsConnectionButNotEarly() throws Exception {
    try (ServerSocket server = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      S3Store store =
          store(URI.create("http://127.0.0.1:" + server.getLocalPort()), null, PATIENCE);
      Future<byte[]> read = CompletableFuture.supplyAsync(() -> store.read("a", 4, 3));
      for (String body : List.of("a", "abc")) {
        try (Socket socket = server.accept()) {
          var request = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
          while (!request.readLine().isEmpty()) {}
          String head = "HTTP/1.0 206 Partial Content\r\nContent-Range: bytes 4-6/9\r\n\r\n";
          socket.getOutputStream().write((head + body).getBytes(UTF_8));
        }
      }
      assertThat(read.get()).isEqualTo(BYTES);
    }
  }

  @Test
  void aVersionThatCannotBeDeletedIsNotHiddenFromTheNextTry() throws IOException {
    S3Store store = store();
    HttpHandler denied = reply(403, "<Error><Code>AccessDenied</Code></Error>");
    HttpHandler versions =
        reply(
            200,
            "<ListVersionsResult><IsTruncated>false</IsTruncated><Version><Key>a</Key><VersionId>v1</VersionId></Version></ListVersionsResult>");
    script.addAll(List.of(versions, denied));
    assertThatThrownBy(() -> store.destroy("a")).hasMessageContaining("s3:DeleteObjectVersion");
    script.addAll(List.of(denied, empty(200, "x-amz-version-id")));
    assertThatThrownBy(() -> store.destroy("a")).hasMessageContaining("s3:ListBucketVersions");
    assertThat(methods).containsExactly("GET", "DELETE version", "GET", "HEAD");

    methods.clear();
    script.addAll(List.of(versions, denied, empty(204, "x-amz-delete-marker")));
    store.delete("a");
    assertThat(methods).containsExactly("GET", "DELETE version", "DELETE");
  }

  @Test
  void aBucketWithoutVersionsNeedsNoRightsToThem() throws IOException {
    S3Store store = store();
    script.addAll(List.of(reply(403, "denied"), empty(200, "other"), empty(204, "other")));
    store.destroy("a");
    script.addAll(List.of(reply(501, "unknown"), empty(204, "other")));
    store.destroy("a");
    assertThat(methods).containsExactly("GET", "HEAD", "DELETE", "GET", "DELETE");
  }

  private static HttpHandler empty(int status, String header) {
    return exchange -> {
      exchange.getResponseHeaders().add(header, "true");
      exchange.sendResponseHeaders(status, -1);
      exchange.close();
    };
  }

  @Test
  void aPutCarriesItsTokenAndAChecksum() throws IOException {
    store().put("a", BYTES, 3);
    assertThat(requests.getFirst().getFirst("x-amz-security-token")).isEqualTo("token");
    assertThat(requests.getFirst().getFirst("Content-MD5")).isEqualTo("kAFQmDzST7DWlj99KOF/cg==");
  }

  @Test
  void aWrongRegionIsNamedAndNotTriedAgain() throws IOException {
    S3Store store = store();
    script.add(
        reply(
            400,
            "<Error><Code>AuthorizationHeaderMalformed</Code><Region>us-east-2</Region></Error>"));
    assertThatThrownBy(() -> store.list("")).hasMessageContainingAll("us-east-2", "eu-west-1");
    script.add(
        exchange -> {
          exchange.getResponseHeaders().add("x-amz-bucket-region", "ap-south-1");
          reply(301, "moved").handle(exchange);
        });
    assertThatThrownBy(() -> store.list("")).hasMessageContaining("ap-south-1");
    assertThat(requests).hasSize(2);
  }

  @Test
  void aPutToAServerThatStopsReadingEnds() throws IOException {
    try (ServerSocket deaf = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      S3Store store =
          store(URI.create("http://127.0.0.1:" + deaf.getLocalPort()), null, Duration.ZERO);
      assertThatThrownBy(() -> store.put("a", new byte[24 << 20], 24 << 20))
          .hasMessageContaining("no byte has moved");
    }
  }

  @Test
  void theUsualPortIsNeitherSignedNorSent() {
    assertThat(S3Requests.baseUrl(URI.create("https://s3.example.com:443/a")))
        .isEqualTo("https://s3.example.com/a");
    assertThat(S3Requests.baseUrl(URI.create("https://s3.example.com:4430")))
        .isEqualTo("https://s3.example.com:4430");
  }

  @Test
  void aPrivateAuthorityIsTrustedOnlyIfItIsNamed(@TempDir Path folder) throws Exception {
    keytool(folder, "-genkeypair -keyalg EC -dname CN=test -ext san=ip:127.0.0.1");
    keytool(folder, "-exportcert -rfc -file ca.pem");
    char[] password = "throw-away".toCharArray();
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(KeyStore.getInstance(folder.resolve("keys").toFile(), password), password);
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(keys.getKeyManagers(), null, null);
    HttpsServer server = HttpsServer.create(ANY_PORT, 0);
    server.setHttpsConfigurator(new HttpsConfigurator(tls));
    URI endpoint = serve(server, "https");

    assertThatThrownBy(() -> store(endpoint, null, PATIENCE).read("a", 0, 3))
        .hasMessageContaining("s3-ca.pem");
    assertThat(store(endpoint, folder.resolve("ca.pem"), PATIENCE).read("a", 0, 3))
        .isEqualTo(BYTES);
  }

  private static void keytool(Path folder, String arguments) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of((arguments + " -keystore keys -storepass throw-away").split(" ")));
    assertThat(new ProcessBuilder(command).directory(folder.toFile()).start().waitFor()).isZero();
  }
}
