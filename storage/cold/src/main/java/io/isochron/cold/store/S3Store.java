package io.isochron.cold.store;

import static io.isochron.cold.store.S3Requests.field;

import com.github.davidmoten.aws.lw.client.HttpMethod;
import com.github.davidmoten.aws.lw.client.Request;
import com.github.davidmoten.aws.lw.client.Response;
import com.github.davidmoten.aws.lw.client.xml.XmlElement;
import io.isochron.core.error.SqlState;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.Base64;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A cold store in an S3 bucket, addressed in path style. */
public final class S3Store implements ColdStore {
  private static final int RANGE_NOT_SATISFIABLE = 416;
  private static final Pattern RANGE = Pattern.compile("bytes (\\d{1,18})-(\\d{1,18})/.*");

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
  private final S3Requests requests;
  private final S3Deletion deletion;

  /** A request that meets passing trouble is tried again for as long as {@code patience}. */
  public S3Store(Bucket bucket, Access access, Duration patience) {
    this(bucket, access, patience, SILENCE, InstantSource.system());
  }

  S3Store(Bucket bucket, Access access, Duration patience, Duration silence, InstantSource clock) {
    this.bucket = bucket;
    requests = new S3Requests(bucket, access, patience, silence, clock);
    deletion = new S3Deletion(bucket, requests);
  }

  @Override
  public void put(String name, byte[] bytes, int length) {
    byte[] body = length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
    requests.requireOk(
        requests.send(
            requests
                .object(name)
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
        .orElseThrow(() -> requests.unreachable("it does not give the size of " + name));
  }

  private Response fetch(String name, int offset, int length) {
    Response reply =
        requests.send(
            requests.object(name).header("Range", "bytes=" + offset + "-" + (offset + length - 1)),
            it -> isWholeRange(it, offset, length));
    if (reply.statusCode() == HttpURLConnection.HTTP_NOT_FOUND
        && reply.contentUtf8().contains("NoSuchKey")) {
      throw SqlState.DAMAGED.error("it is missing from the bucket " + bucket.name());
    }
    if (reply.statusCode() == RANGE_NOT_SATISFIABLE
        || requests.requireOk(reply).content().length != length) {
      throw SqlState.DAMAGED.error("it ends before byte " + (offset + length));
    }
    return reply;
  }

  /** A file counts as too short only if the server says so, and not because fewer bytes came. */
  private static boolean isWholeRange(Response reply, int offset, int length) {
    int received = reply.content().length;
    Matcher range = RANGE.matcher(reply.firstHeader("Content-Range").orElse(""));
    if (!range.matches()) {
      return offset == 0
          && (received == length
              || received == 0 && reply.firstHeader("Content-Length").isPresent());
    }
    return Long.parseLong(range.group(1)) == offset
        && Long.parseLong(range.group(2)) == offset + received - 1L
        && received <= length;
  }

  @Override
  public void forEach(String prefix, Consumer<String> action) {
    String token = "";
    do {
      String asked = token;
      Request request = requests.bucket().query("list-type", "2").query("prefix", prefix);
      if (!asked.isEmpty()) {
        request.query("continuation-token", asked);
      }
      Response reply =
          requests.send(
              request, it -> S3Requests.xml(it).filter(page -> isPage(page, asked)).isPresent());
      XmlElement page = S3Requests.xml(requests.requireOk(reply)).orElseThrow();
      page.childrenWithName("Contents").forEach(entry -> action.accept(field(entry, "Key")));
      token = field(page, "IsTruncated").equals("true") ? field(page, "NextContinuationToken") : "";
    } while (!token.isEmpty());
  }

  /** A page must say that it is the last, or else lead on to another. */
  private static boolean isPage(XmlElement page, String token) {
    String next = field(page, "NextContinuationToken");
    return "ListBucketResult".equals(page.name())
        && page.childrenWithName("Contents").stream().noneMatch(it -> field(it, "Key").isEmpty())
        && switch (field(page, "IsTruncated")) {
          case "false" -> true;
          case "true" -> !next.isEmpty() && !next.equals(token);
          default -> false;
        };
  }

  @Override
  public long identity() {
    return Integer.toUnsignedLong(bucket.name().hashCode());
  }

  @Override
  public void delete(String name) {
    deletion.delete(name);
  }

  @Override
  public void destroy(String name) {
    deletion.destroy(name);
  }
}
