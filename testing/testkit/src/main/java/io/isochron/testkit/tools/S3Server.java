package io.isochron.testkit.tools;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;

/** A throw-away MinIO on loopback, with one bucket and keys of its own. */
public final class S3Server implements AutoCloseable {
  public static final String BUCKET = "history";
  public static final String REGION = "us-east-1";
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final String accessKey = UUID.randomUUID().toString().replace("-", "").substring(12);
  private final String secretKey = UUID.randomUUID().toString();
  private final ServerPort port = ServerPort.claim();
  private final URI endpoint;
  private final ProcessBuilder builder;
  private final Path log;
  private volatile Process process;
  private final Thread cleaner = new Thread(this::stop);

  public S3Server(Path folder) throws IOException, InterruptedException {
    endpoint = URI.create("http://127.0.0.1:" + port.number());
    Files.createDirectories(folder.resolve("data").resolve(BUCKET));
    log = folder.resolve("server.log");
    builder =
        new ProcessBuilder(
                Tools.find("minio", "minio-server").toString(),
                "server",
                "--address",
                endpoint.getAuthority(),
                "--certs-dir",
                "certs",
                "data")
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "MINIO_ROOT_USER",
                accessKey,
                "MINIO_ROOT_PASSWORD",
                secretKey,
                "MINIO_BROWSER",
                "off",
                "MINIO_UPDATE",
                "off"));
    start();
    Runtime.getRuntime().addShutdownHook(cleaner);
  }

  /** Starts the server, with the files that it had when it was stopped. */
  public void start() throws IOException, InterruptedException {
    process = builder.start();
    for (long end = System.nanoTime() + PATIENCE.toNanos(); !isReady(); Thread.sleep(50)) {
      if (!process.isAlive() || System.nanoTime() - end > 0) {
        stop();
        throw new IOException("MinIO did not start:\n" + Files.readString(log));
      }
    }
  }

  private boolean isReady() {
    try {
      var health =
          (HttpURLConnection) endpoint.resolve("/minio/health/cluster").toURL().openConnection();
      health.setReadTimeout(5000);
      return health.getResponseCode() == HttpURLConnection.HTTP_OK;
    } catch (IOException notYet) {
      return false;
    }
  }

  public URI endpoint() {
    return endpoint;
  }

  public String accessKey() {
    return accessKey;
  }

  public String secretKey() {
    return secretKey;
  }

  /** Kills the server, so that it can no longer be reached. */
  public void stop() {
    process.destroyForcibly().onExit().join();
  }

  @Override
  public void close() {
    stop();
    port.close();
    Runtime.getRuntime().removeShutdownHook(cleaner);
  }
}
