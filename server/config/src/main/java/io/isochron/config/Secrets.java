package io.isochron.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.catalog.state.User;
import io.isochron.cold.store.S3Store;
import io.isochron.core.error.SqlState;
import io.isochron.rpc.Credentials;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;

/** The folder {@code secrets}, beside a {@code cluster.yaml}. */
public record Secrets(Path folder) {
  /** The user that a new cluster has, and the name of its database. */
  public static final String ADMIN = User.ADMIN;

  private static final int LEAST_SECRET_CHARACTERS = 16;
  private static final String S3_ACCESS_KEY = "s3-access-key";
  private static final String S3_SECRET_KEY = "s3-secret-key";
  private static final String S3_AUTHORITY = "s3-ca.pem";
  private static final String TLS_VERSION = "TLSv1.3";

  Path clusterSecretFile() {
    return folder.resolve("cluster-secret");
  }

  private Path monitorTokenFile() {
    return folder.resolve("monitor-token");
  }

  public Path passwordFile() {
    return folder.resolve("password");
  }

  /** The certificate of the authority that signs all the others. */
  public Path authorityFile() {
    return folder.resolve("ca.pem");
  }

  public Path certificateFile() {
    return folder.resolve("machine.pem");
  }

  public Path keyFile() {
    return folder.resolve("machine.key");
  }

  /**
   * Makes the secret that nodes share, the token for their metrics, and the first user's password.
   */
  public void generate() {
    for (Path file : List.of(clusterSecretFile(), monitorTokenFile(), passwordFile())) {
      byte[] random = new byte[24];
      new SecureRandom().nextBytes(random);
      TextFiles.write(file, HexFormat.of().formatHex(random) + "\n");
    }
  }

  /** Refuses secrets that others can read, whose copies would hide that. */
  public void requirePrivate() {
    Stream.of(
            clusterSecretFile(),
            monitorTokenFile(),
            passwordFile(),
            folder.resolve(S3_ACCESS_KEY),
            folder.resolve(S3_SECRET_KEY))
        .filter(Files::exists)
        .forEach(Secrets::checkPrivate);
    new Authority(this).requirePrivateKey();
  }

  /** Copies what a machine needs, apart from its own key and certificate. */
  public void shareWith(Secrets machine, boolean withPassword) {
    TextFiles.write(machine.clusterSecretFile(), TextFiles.read(clusterSecretFile()));
    TextFiles.write(machine.monitorTokenFile(), TextFiles.read(monitorTokenFile()));
    TextFiles.write(machine.authorityFile(), TextFiles.read(authorityFile()));
    for (String name : List.of(S3_ACCESS_KEY, S3_SECRET_KEY, S3_AUTHORITY)) {
      if (Files.exists(folder.resolve(name))) {
        TextFiles.write(machine.folder.resolve(name), TextFiles.read(folder.resolve(name)));
      }
    }
    if (withPassword) {
      TextFiles.write(machine.passwordFile(), TextFiles.read(passwordFile()));
    }
  }

  public String password() {
    return read(passwordFile());
  }

  /** Opens every node's metrics and readiness check, and nothing else. */
  public String monitorToken() {
    return read(monitorTokenFile());
  }

  S3Store.Access s3Access() {
    Path authority = folder.resolve(S3_AUTHORITY);
    return new S3Store.Access(
        read(folder.resolve(S3_ACCESS_KEY)),
        read(folder.resolve(S3_SECRET_KEY)),
        null,
        Files.exists(authority) ? authority : null);
  }

  public Credentials credentials(String name, boolean tls) {
    byte[] secret = read(clusterSecretFile()).getBytes(UTF_8);
    if (!tls) {
      return new Credentials(name, secret, null);
    }
    File authority = authorityFile().toFile();
    SslContext server =
        context(
            () ->
                server()
                    .trustManager(authority)
                    .clientAuth(ClientAuth.REQUIRE)
                    .protocols(TLS_VERSION));
    SslContext client =
        context(
            () ->
                client()
                    .keyManager(certificateFile().toFile(), privateKey())
                    .trustManager(authority));
    return new Credentials(name, secret, new Credentials.Tls(server, client));
  }

  /** What a gateway offers its clients, who prove themselves by password. */
  public SslContext tlsForClients() {
    return context(this::server);
  }

  static SslContextBuilder client() {
    return SslContextBuilder.forClient()
        .endpointIdentificationAlgorithm("HTTPS")
        .protocols(TLS_VERSION);
  }

  private SslContextBuilder server() {
    return SslContextBuilder.forServer(certificateFile().toFile(), privateKey());
  }

  private File privateKey() {
    return checkPrivate(keyFile()).toFile();
  }

  private SslContext context(Supplier<SslContextBuilder> builder) {
    try {
      return builder.get().build();
    } catch (SSLException | IllegalArgumentException e) {
      throw SqlState.BAD_CONFIGURATION.error(
          "cannot use the certificates in " + folder + ": " + e.getMessage(), e);
    }
  }

  private static String read(Path file) {
    String secret = TextFiles.read(checkPrivate(file)).strip();
    if (secret.length() < LEAST_SECRET_CHARACTERS) {
      throw SqlState.BAD_CONFIGURATION.error(
          file + " must hold at least " + LEAST_SECRET_CHARACTERS + " characters");
    }
    return secret;
  }

  static Path checkPrivate(Path file) {
    try {
      if (!PosixFilePermissions.toString(Files.getPosixFilePermissions(file)).endsWith("------")) {
        throw SqlState.BAD_CONFIGURATION.error("others can read " + file + "; give it mode 0600");
      }
      return file;
    } catch (IOException e) {
      throw TextFiles.failure("read", file, e);
    }
  }
}
