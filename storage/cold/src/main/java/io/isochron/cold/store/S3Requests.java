package io.isochron.cold.store;

import static java.util.Objects.requireNonNull;

import com.github.davidmoten.aws.lw.client.Client;
import com.github.davidmoten.aws.lw.client.Credentials;
import com.github.davidmoten.aws.lw.client.Request;
import com.github.davidmoten.aws.lw.client.Response;
import com.github.davidmoten.aws.lw.client.ResponseInputStream;
import com.github.davidmoten.aws.lw.client.xml.XmlElement;
import com.github.davidmoten.aws.lw.client.xml.XmlParseException;
import io.isochron.cold.store.S3Store.Access;
import io.isochron.cold.store.S3Store.Bucket;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Backoff;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.time.InstantSource;
import java.time.format.DateTimeParseException;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import javax.net.ssl.SSLHandshakeException;

/** Signs the requests for one bucket, and repeats those that meet passing trouble. Thread-safe. */
final class S3Requests {
  private static final Set<Integer> PASSING = Set.of(408, 429, 500, 502, 503, 504);

  /** The errors under other statuses for which S3 advises another try. */
  private static final Set<String> PASSING_CODES =
      Set.of("RequestTimeout", "OperationAborted", "ConditionalRequestConflict");

  /** It is waited out and not followed, so rows and signatures go only to the named endpoint. */
  private static final int TEMPORARY_REDIRECT = 307;

  private final Bucket bucket;
  private final Client client;
  private final Duration patience;
  private final InstantSource clock;

  /** How far the server's clock is ahead of ours. It refuses what was signed 15 minutes off. */
  private volatile long skewMillis;

  private volatile boolean hasAnswered;

  S3Requests(
      Bucket bucket, Access access, Duration patience, Duration silence, InstantSource clock) {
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

  Request bucket() {
    return client.path(bucket.name());
  }

  Request object(String name) {
    return client.path(bucket.name(), name);
  }

  /** For a request whose success has no body. */
  Response send(Request request) {
    return send(request, reply -> !isXml(reply, "Error"));
  }

  /**
   * Every request here may be repeated, since a name never gets other bytes.
   *
   * @param isWhole judges a reply of success, whose status is sent before its body is known
   */
  Response send(Request request, Predicate<Response> isWhole) {
    long giveUpAt = System.nanoTime() + patience.toNanos();
    Backoff pauses = new Backoff(Duration.ofMillis(50), Duration.ofSeconds(5));
    for (boolean first = true; ; first = false) {
      try {
        Response reply = exchange(request);
        hasAnswered = true;
        if (first && isSkewed(reply)) {
          continue;
        }
        if (reply.isOk() ? isWhole.test(reply) : !isPassing(reply) && !isSkewed(reply)) {
          return reply;
        }
        if (System.nanoTime() - giveUpAt >= 0) {
          throw reply.isOk()
              ? unreachable(
                  "its reply is an error, malformed or cut short, under a status of success")
              : refusal(reply);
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

  /** The library's own {@code response} drops a body that ends by closing the connection. */
  private static Response exchange(Request request) {
    try (ResponseInputStream reply = request.responseInputStream()) {
      return new Response(reply.headers(), reply.readAllBytes(), reply.statusCode());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean isPassing(Response reply) {
    return PASSING.contains(reply.statusCode())
        || PASSING_CODES.contains(field(reply, "Code"))
        || reply.statusCode() == TEMPORARY_REDIRECT && otherRegion(reply).isEmpty();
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

  Response requireOk(Response reply) {
    if (!reply.isOk()) {
      throw refusal(reply);
    }
    return reply;
  }

  private IsochronException refusal(Response reply) {
    return unreachable(
        otherRegion(reply)
            .map(
                region ->
                    "it is in the region %s, not %s; correct the region, and the endpoint if it names one"
                        .formatted(region, bucket.region()))
            .orElseGet(() -> describe(reply)));
  }

  /** The rest of an error's body may repeat what was signed, so only its code is passed on. */
  static String describe(Response error) {
    return ("status " + error.statusCode() + " " + field(error, "Code")).strip();
  }

  private Optional<String> otherRegion(Response error) {
    return error
        .firstHeader("x-amz-bucket-region")
        .or(() -> Optional.of(field(error, "Region")))
        .filter(region -> region.matches("[a-z0-9-]{1,63}") && !region.equals(bucket.region()));
  }

  /** Empty if the body has no such field. */
  static String field(Response reply, String name) {
    return xml(reply).map(root -> field(root, name)).orElse("");
  }

  static String field(XmlElement parent, String name) {
    return parent.childrenWithName(name).stream()
        .map(XmlElement::content)
        .collect(Collectors.joining());
  }

  static boolean isXml(Response reply, String rootName) {
    return xml(reply).filter(root -> rootName.equals(root.name())).isPresent();
  }

  /** Empty if the body is not XML. */
  static Optional<XmlElement> xml(Response reply) {
    try {
      return Optional.of(XmlElement.parse(reply.contentUtf8()));
    } catch (XmlParseException e) {
      return Optional.empty();
    }
  }

  IsochronException unreachable(String reason) {
    return SqlState.IO_ERROR.error(
        "the cold store cannot be reached: bucket %s at %s: %s"
            .formatted(bucket.name(), bucket.endpoint(), reason));
  }
}
