package io.isochron.cold.store;

import com.github.davidmoten.aws.lw.client.ResponseInputStream;
import io.isochron.core.error.SqlState;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.URL;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * Carries signed requests. The library's own way has no limit on the time to send a body, and takes
 * a reply that was cut short for a whole one. Thread-safe.
 */
final class S3Transport implements com.github.davidmoten.aws.lw.client.HttpClient {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);

  private final HttpClient http;

  /** It trusts the certificates in a PEM file, or else those that the JDK does. */
  S3Transport(@Nullable Path authority) {
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(CONNECT_TIMEOUT);
    http = (authority == null ? builder : builder.sslContext(trusting(authority))).build();
  }

  private static SSLContext trusting(Path authority) {
    try (InputStream pem = Files.newInputStream(authority)) {
      KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      for (Certificate each : CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
        trusted.setCertificateEntry(String.valueOf(trusted.size()), each);
      }
      TrustManagerFactory trust =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(trusted);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (IOException | GeneralSecurityException e) {
      throw SqlState.BAD_CONFIGURATION.error(
          "cannot read certificates in PEM form from " + authority + ": " + e, e);
    }
  }

  /** Gives up once no byte has moved, either way, for {@code readTimeoutMs}. */
  @Override
  public ResponseInputStream request(
      URL url,
      String method,
      Map<String, String> headers,
      byte @Nullable [] body,
      int connectTimeoutMs,
      int readTimeoutMs)
      throws IOException {
    AtomicLong moves = new AtomicLong();
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url.toString())).method(method, publisher(body, moves));
    headers.forEach(
        (name, value) -> {
          // The JDK sets these two itself, to the values that were signed.
          if (!name.equalsIgnoreCase("host") && !name.equalsIgnoreCase("content-length")) {
            request.header(name, value);
          }
        });
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    CompletableFuture<HttpResponse<Void>> reply =
        http.sendAsync(
            request.build(),
            BodyHandlers.ofByteArrayConsumer(
                part -> {
                  part.ifPresent(content::writeBytes);
                  moves.incrementAndGet();
                }));
    HttpResponse<Void> head = await(reply, moves, readTimeoutMs);
    return new ResponseInputStream(
        () -> {},
        head.statusCode(),
        head.headers().map(),
        new ByteArrayInputStream(content.toByteArray()));
  }

  private static BodyPublisher publisher(byte @Nullable [] body, AtomicLong moves) {
    if (body == null || body.length == 0) {
      return BodyPublishers.noBody();
    }
    return BodyPublishers.fromPublisher(
        BodyPublishers.ofInputStream(
            () ->
                new ByteArrayInputStream(body) {
                  @Override
                  public synchronized int read(byte[] into, int offset, int length) {
                    moves.incrementAndGet();
                    return super.read(into, offset, length);
                  }
                }),
        body.length);
  }

  private static <T> T await(CompletableFuture<T> reply, AtomicLong moves, int millis)
      throws IOException {
    try {
      for (long before = moves.get(); ; before = moves.get()) {
        try {
          return reply.get(millis, TimeUnit.MILLISECONDS);
        } catch (TimeoutException e) {
          if (moves.get() == before) {
            throw new HttpTimeoutException("no byte has moved for " + millis / 1000.0 + " s");
          }
        }
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException failure ? failure : new IOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } finally {
      reply.cancel(true); // Closes the connection, unless the reply is whole.
    }
  }
}
