package io.isochron.config;

import io.isochron.cold.ClusterStore;
import io.isochron.cold.store.FolderStore;
import io.isochron.cold.store.S3Store;
import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Pattern;

/** The key {@code cold} of {@code cluster.yaml}: where cold history goes. */
public sealed interface ColdConfig {
  /** The store, which is not contacted until it is used. */
  ClusterStore open(ConfigFile file, UUID cluster);

  /** Whether it lies in the folder of {@code cluster.yaml}, and so is copied with that. */
  default boolean isWithin(ConfigFile file) {
    return false;
  }

  /** As it is written in the file. */
  Map<String, Object> keys();

  /** A folder that every engine node sees. A relative path starts beside {@code cluster.yaml}. */
  record Folder(String path) implements ColdConfig {
    public Path beside(ConfigFile file) {
      return file.folder().resolve(path);
    }

    @Override
    public boolean isWithin(ConfigFile file) {
      try {
        return beside(file).toRealPath().startsWith(file.folder().toRealPath());
      } catch (IOException e) {
        return false; // A mount that is away may turn out to be anywhere.
      }
    }

    @Override
    public ClusterStore open(ConfigFile file, UUID cluster) {
      return new ClusterStore(FolderStore.at(beside(file), cluster), cluster);
    }

    @Override
    public Map<String, Object> keys() {
      return Map.of("folder", path);
    }
  }

  /** An S3 bucket, whose keys are among the secrets. */
  record S3(S3Store.Bucket bucket) implements ColdConfig {
    private static final Pattern NAME = Pattern.compile("[a-z0-9][a-z0-9.-]{1,62}");

    /** Well under the 2 s that a gateway waits for a lookup, or it would never hear the cause. */
    private static final Duration PATIENCE = Duration.ofMillis(1200);

    static S3 read(Section keys) {
      return new S3(
          new S3Store.Bucket(
              keys.requiredText("endpoint", S3::endpoint),
              keys.requiredText("region", S3::name),
              keys.requiredText("bucket", S3::name)));
    }

    /** Checks the names as those in the file are checked. */
    public static S3Store.Bucket bucket(String endpoint, String region, String name) {
      return read(new Section("", Map.of("endpoint", endpoint, "region", region, "bucket", name)))
          .bucket();
    }

    private static String name(String text) {
      if (!NAME.matcher(text).matches()) {
        throw SqlState.BAD_CONFIGURATION.error(
            "must be up to 63 small letters, digits, dots and hyphens");
      }
      return text;
    }

    private static URI endpoint(String text) {
      try {
        URI uri = new URI(text);
        if (uri.getHost() != null
            && uri.getUserInfo() == null
            && ("https".equals(uri.getScheme())
                || "http".equals(uri.getScheme()) && ClusterConfig.isLoopback(uri.getHost()))) {
          return uri;
        }
      } catch (URISyntaxException e) {
        throw SqlState.BAD_CONFIGURATION.error("is not a URL: " + e.getReason(), e);
      }
      throw SqlState.BAD_CONFIGURATION.error("must be https://HOST[:PORT], or http:// on loopback");
    }

    @Override
    public ClusterStore open(ConfigFile file, UUID cluster) {
      return new ClusterStore(new S3Store(bucket, file.secrets().s3Access(), PATIENCE), cluster);
    }

    @Override
    public Map<String, Object> keys() {
      return new TreeMap<>(
          Map.of(
              "endpoint", bucket.endpoint().toString(),
              "region", bucket.region(),
              "bucket", bucket.name()));
    }
  }
}
