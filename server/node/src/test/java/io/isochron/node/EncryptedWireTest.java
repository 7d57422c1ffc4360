package io.isochron.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.client.ConnectionSettings;
import io.isochron.client.wire.Login;
import io.isochron.client.wire.WireConnection;
import io.isochron.config.Authority;
import io.isochron.config.Secrets;
import io.isochron.core.disk.LocalDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The loader's own client, under TLS, against a real gateway. */
class EncryptedWireTest {
  @TempDir Path folder;

  @Test
  void messagesOfAnySizeArriveWhole() throws Exception {
    Secrets secrets = secrets("own", ScratchCluster.LOOPBACK);
    try (ScratchCluster cluster = start(secrets);
        WireConnection connection = open(cluster, secrets)) {
      connection.run("CREATE TABLE t (k INT PRIMARY KEY, v TEXT)");
      connection.sendFiller(600_000);
      var _ = connection.beginCopy("COPY t FROM STDIN");
      List<String> values = new ArrayList<>();
      Random random = new Random(1);
      for (int bytes : new int[] {1, 8190, 40_000, 3, 131_069, 131_072, 400_000, 2}) {
        byte[] value = new byte[bytes];
        random.nextBytes(value);
        values.add(HexFormat.of().formatHex(value));
        String row = values.size() + "\t" + values.getLast() + "\n";
        connection.copy(ByteBuffer.wrap(row.getBytes(UTF_8)));
      }
      connection.endCopy();
      assertThat(connection.run("SELECT v FROM t ORDER BY k")).isEqualTo(values);
    }
  }

  @Test
  void aCertificateOfAnotherAuthorityIsRefused() throws Exception {
    Secrets other = secrets("other", ScratchCluster.LOOPBACK);
    try (ScratchCluster cluster = start(secrets("own", ScratchCluster.LOOPBACK))) {
      assertThatThrownBy(() -> open(cluster, other)).hasMessageContaining("PKIX");
    }
  }

  @Test
  void aCertificateForAnotherHostIsRefused() throws Exception {
    Secrets secrets = secrets("own", "gateway.example");
    try (ScratchCluster cluster = start(secrets)) {
      assertThatThrownBy(() -> open(cluster, secrets)).hasMessageContaining("for another host");
    }
  }

  private Secrets secrets(String name, String host) {
    Secrets secrets = new Secrets(folder.resolve(name));
    Authority authority = new Authority(secrets);
    authority.create();
    authority.issue(host, secrets);
    return secrets;
  }

  private ScratchCluster start(Secrets secrets) throws IOException {
    LocalDisk disk =
        new LocalDisk(Files.createDirectory(folder.resolve("scratch")), UUID.randomUUID());
    return new ScratchCluster(disk, 0, secrets.tlsForClients(), Throwable::printStackTrace);
  }

  private static WireConnection open(ScratchCluster cluster, Secrets trusted) throws SQLException {
    ConnectionSettings settings =
        cluster.settings(trusted.authorityFile()).with("PGSSLMODE", "verify-full");
    return WireConnection.open(
        settings.gateways().getFirst(), new Login(settings), Duration.ofMinutes(1));
  }
}
