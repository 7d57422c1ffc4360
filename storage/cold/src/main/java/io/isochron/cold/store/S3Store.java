package io.isochron.cold.store;

import static java.util.Objects.requireNonNull;

import com.github.davidmoten.aws.lw.client.Client;
import com.github.davidmoten.aws.lw.client.Credentials;
import com.github.davidmoten.aws.lw.client.HttpMethod;
import com.github.davidmoten.aws.lw.client.Request;
import com.github.davidmoten.aws.lw.client.Response;
import com.github.davidmoten.aws.lw.client.xml.XmlElement;
import com.github.davidmoten.aws.lw.client.xml.XmlParseException;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Backoff;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.time.InstantSource;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.Base64;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** A cold store in an S3 bucket, addressed in path style. */
public final class S3Store implements ColdStore {
  private static final int RANGE_NOT_SATISFIABLE = 416;

  private static final Set<Integer> PASSING = Set.of(408, 429, 500, 502, 503, 504);

  /** How long a request may go without moving a byte. */
  private static final Duration SILENCE = Duration.ofSeconds(10);

  /** Where a bucket is. */
  public record Bucket(URI endpoint, String region, String name) {}

  /**
   * What it takes to use a bucket.
   *
   * @param sessionToken comes with temporary keys
   * @param authority a PEM file of the certificates to trust, in place of the JDK's
   */
  public record Access(
      String accessKey, String secretKey, @Nullable String sessionToken, @Nullable Path authority) {
    @Override
    public String toString() {
      return "Access[" + accessKey + "]";
    }
  }

  private final Bucket bucket;
  private final Client client;
  private final Duration patience;
  private final InstantSource clock;

  /** How far the server's clock is ahead of ours. It refuses what was signed 15 minutes off. */
  private volatile long skewMillis;

  private volatile boolean hasAnswered;

  /** A request that meets passing trouble is tried again for as long as {@code patience}. */
  public S3Store(Bucket bucket, Access access, Duration patience) {
    this(bucket, access, patience, SILENCE, InstantSource.system());
  }

  S3Store(Bucket bucket, Access access, Duration patience, Duration silence, InstantSource clock) {
    this.bucket = bucket;
    this.patience = patience;
    this.clock = clock;
    client =
        Client.s3()
            .region(bucket.region())
            .credentials(
                access.sessionToken() == null
                    ? Credentials.of(access.accessKey(), access.secretKey())
                    : Credentials.of(access.accessKey(), access.secretKey(), access.sessionToken()))
            .baseUrlFactory((_, _) -> baseUrl(bucket.endpoint()))
            .httpClient(new S3Transport(access.authority()))
            .readTimeout(silence.toMillis(), TimeUnit.MILLISECONDS)
            .retryMaxAttempts(1)
            .retryException(_ -> false)
            .clock(() -> clock.millis() + skewMillis)
            .build();
  }

  /** The library signs a port if there is one, and HTTP leaves the usual one out. */
  static String baseUrl(URI endpoint) {
    int usual = endpoint.getScheme().equals("https") ? 443 : 80;
    return endpoint.getPort() == usual
        ? endpoint.getScheme() + "://" + endpoint.getHost() + endpoint.getRawPath()
        : endpoint.toString();
  }

  @Override
  public void put(String name, byte[] bytes, int length) {
    byte[] body = length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
    requireOk(
        send(
            object(name)
                .method(HttpMethod.PUT)
                .header("Content-MD5", md5(body))
                .requestBody(body)));
  }

  /** A bucket with Object Lock needs a checksum, and this is the one that every server knows. */
  private static String md5(byte[] body) {
    try {
      return Base64.getEncoder().encodeToString(MessageDigest.getInstance("MD5").digest(body));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has MD5", e);
    }
  }

  @Override
  public byte[] read(String name, int offset, int length) {
    return fetch(name, offset, length).content();
  }

  /** By a GET, since the reply to a HEAD does not say whether the file or the bucket is missing. */
  @Override
  public long size(String name) {
    return fetch(name, 0, 1)
        .firstHeader("Content-Range")
        .filter(range -> range.matches("bytes 0-0/\\d{1,18}"))
        .map(range -> Long.parseLong(range.substring(range.indexOf('/') + 1)))
        .orElseThrow(() -> unreachable("it does not give the size of " + name));
  }

  private Response fetch(String name, int offset, int length) {
    Response reply =
        send(object(name).header("Range", "bytes=" + offset + "-" + (offset + length - 1)));
    if (reply.statusCode() == HttpURLConnection.HTTP_NOT_FOUND
        && reply.contentUtf8().contains("NoSuchKey")) {
      throw SqlState.DAMAGED.error("it is missing from the bucket " + bucket.name());
    }
    if (reply.statusCode() == RANGE_NOT_SATISFIABLE
        || requireOk(reply).content().length != length) {
      throw SqlState.DAMAGED.error("it ends before byte " + (offset + length));
    }
    return reply;
  }

  @Override
  public void forEach(String prefix, Consumer<String> action) {
    Optional<String> token = Optional.empty();
    do {
      Request request = client.path(bucket.name()).query("list-type", "2").query("prefix", prefix);
      token.ifPresent(it -> request.query("continuation-token", it));
      XmlElement page = parse(requireOk(send(request)));
      page.childrenWithName("Contents").stream()
          .flatMap(entry -> entry.childrenWithName("Key").stream())
          .forEach(key -> action.accept(key.content()));
      token =
          page.childrenWithName("NextContinuationToken").stream()
              .map(XmlElement::content)
              .filter(it -> !it.isEmpty())
              .findFirst();
    } while (token.isPresent());
  }

  @Override
  public long identity() {
    return Integer.toUnsignedLong(bucket.name().hashCode());
  }

  @Override
  public void delete(String name) {
    requireOk(send(object(name).method(HttpMethod.DELETE)));
  }

  private Request object(String name) {
    return client.path(bucket.name(), name);
  }

  /** Every request here may be repeated, since a name never gets other bytes. */
  private Response send(Request request) {
    long giveUpAt = System.nanoTime() + patience.toNanos();
    Backoff pauses = new Backoff(Duration.ofMillis(50), Duration.ofSeconds(5));
    for (boolean first = true; ; first = false) {
      try {
        Response reply = request.response();
        hasAnswered = true;
        if (first && isSkewed(reply)) {
          continue;
        }
        if (!(isPassing(reply) || isSkewed(reply)) || System.nanoTime() - giveUpAt >= 0) {
          return reply;
        }
      } catch (UncheckedIOException e) {
        IOException cause = requireNonNull(e.getCause());
        if (cause instanceof SSLHandshakeException
            && cause.getCause() instanceof CertificateException) {
          throw unreachable(
              "its certificate is not trusted (%s); name a private authority in secrets/s3-ca.pem, or for a backup in AWS_CA_BUNDLE"
                  .formatted(cause.getMessage()));
        }
        // An address at which nothing has ever answered is more likely wrong than away.
        if (cause instanceof ConnectException && !hasAnswered
            || System.nanoTime() - giveUpAt >= 0) {
          throw unreachable(Objects.toString(cause.getMessage(), "no connection could be made"));
        }
      }
      LockSupport.parkNanos(Math.min(pauses.next().toNanos(), giveUpAt - System.nanoTime()));
    }
  }

  private static boolean isPassing(Response reply) {
    int status = reply.statusCode();
    return PASSING.contains(status)
        || status == HttpURLConnection.HTTP_BAD_REQUEST
            && reply.contentUtf8().contains("<Code>RequestTimeout<");
  }

  /** If so, later requests are signed by the server's clock. */
  private boolean isSkewed(Response reply) {
    if (reply.statusCode() != HttpURLConnection.HTTP_FORBIDDEN
        || !reply.contentUtf8().contains("RequestTimeTooSkewed")) {
      return false;
    }
    try {
      reply
          .firstHeaderFullDate("Date")
          .ifPresent(now -> skewMillis = now.toEpochMilli() - clock.millis());
    } catch (DateTimeParseException e) {
      throw unreachable("its clock differs from ours, and its Date header is malformed");
    }
    return true;
  }

  private Response requireOk(Response reply) {
    if (reply.isOk()) {
      return reply;
    }
    String region =
        reply.firstHeader("x-amz-bucket-region").orElseGet(() -> field(reply, "Region"));
    if (region.matches("[a-z0-9-]{1,63}") && !region.equals(bucket.region())) {
      throw unreachable(
          "it is in the region %s, not %s; correct the region, and the endpoint if it names one"
              .formatted(region, bucket.region()));
    }
    // The rest of an error's body may repeat what was signed, so only its code is passed on.
    throw unreachable("status " + reply.statusCode() + " " + field(reply, "Code"));
  }

  private String field(Response error, String name) {
    return parse(error).childrenWithName(name).stream()
        .map(XmlElement::content)
        .collect(Collectors.joining());
  }

  private XmlElement parse(Response reply) {
    try {
      return XmlElement.parse(reply.contentUtf8());
    } catch (XmlParseException e) {
      throw unreachable("status " + reply.statusCode() + ", with a body that is not XML");
    }
  }

  private IsochronException unreachable(String reason) {
    return SqlState.IO_ERROR.error(
        "the cold store cannot be reached: bucket %s at %s: %s"
            .formatted(bucket.name(), bucket.endpoint(), reason));
  }
}
