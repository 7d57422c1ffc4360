package io.isochron.cold.store;

import static io.isochron.cold.store.S3Requests.field;

import com.github.davidmoten.aws.lw.client.HttpMethod;
import com.github.davidmoten.aws.lw.client.Response;
import com.github.davidmoten.aws.lw.client.xml.XmlElement;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.net.HttpURLConnection;
import java.util.List;

/**
 * Deletes files by their versions, since in a versioned bucket a plain DELETE only hides one. The
 * version that is listed goes last, so that after any failure the file can be found again.
 */
record S3Deletion(S3Store.Bucket bucket, S3Requests requests) {
  /** The version of a file that was written while its bucket kept no others. */
  private static final String UNVERSIONED = "null";

  private sealed interface Outcome {}

  private record Gone() implements Outcome {}

  /** The server has no versions, or will not list them for these keys. */
  private record Unlisted(Response reply) implements Outcome {}

  private record Kept(String version, Response reply) implements Outcome {}

  void delete(String name) {
    if (!(deleteVersions(name) instanceof Gone)) {
      deleteLatest(name);
    }
  }

  void destroy(String name) {
    Response refusal;
    switch (deleteVersions(name)) {
      case Gone _ -> {
        return;
      }
      case Kept(String version, Response reply) -> {
        refusal = reply;
        if (!version.equals(UNVERSIONED)) {
          throw stays(name, refusal);
        }
      }
      case Unlisted(Response reply) -> {
        refusal = reply;
        if (reply.statusCode() == HttpURLConnection.HTTP_FORBIDDEN && hasVersion(name)) {
          throw stays(name, refusal);
        }
      }
    }
    if (deleteLatest(name).firstHeader("x-amz-delete-marker").orElse("").equals("true")) {
      throw stays(name, refusal);
    }
  }

  private Outcome deleteVersions(String name) {
    while (true) {
      Response listing =
          requests.send(
              requests.bucket().query("versions", "").query("prefix", name),
              reply -> List.of("true", "false").contains(field(reply, "IsTruncated")));
      if (!listing.isOk() || !S3Requests.isXml(listing, "ListVersionsResult")) {
        return new Unlisted(listing);
      }
      XmlElement page = S3Requests.xml(listing).orElseThrow();
      List<XmlElement> versions =
          page.children().stream().filter(entry -> field(entry, "Key").equals(name)).toList();
      for (XmlElement entry : versions.reversed()) {
        String version = field(entry, "VersionId");
        if (version.isEmpty()) {
          return new Unlisted(listing);
        }
        Response reply =
            requests.send(
                requests.object(name).method(HttpMethod.DELETE).query("versionId", version));
        if (!reply.isOk() && !field(reply, "Code").equals("NoSuchVersion")) {
          return new Kept(version, reply);
        }
      }
      // A name comes before all that it is a prefix of, so its further versions are now the first.
      if (versions.isEmpty() || field(page, "IsTruncated").equals("false")) {
        return new Gone();
      }
    }
  }

  private boolean hasVersion(String name) {
    return requests
        .send(requests.object(name).method(HttpMethod.HEAD))
        .firstHeader("x-amz-version-id")
        .isPresent();
  }

  private Response deleteLatest(String name) {
    return requests.requireOk(requests.send(requests.object(name).method(HttpMethod.DELETE)));
  }

  private IsochronException stays(String name, Response refusal) {
    return SqlState.IO_ERROR.error(
        ("the bucket %s keeps a version of %s (%s); give the keys the rights s3:ListBucketVersions and"
                + " s3:DeleteObjectVersion, or wait until its lock has run out")
            .formatted(bucket.name(), name, S3Requests.describe(refusal)));
  }
}
