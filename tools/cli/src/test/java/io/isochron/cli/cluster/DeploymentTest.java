package io.isochron.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.client.ConnectionSettings;
import io.isochron.config.ClusterConfig;
import io.isochron.config.ConfigFile;
import io.isochron.config.Secrets;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.Futures;
import io.isochron.rpc.Address;
import io.isochron.rpc.Credentials;
import io.isochron.rpc.Lane;
import io.isochron.rpc.Method;
import io.isochron.rpc.NettyNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeploymentTest {
  private static final Method<String, String> ECHO =
      Method.of("echo", Lane.BULK, String.class, String.class);

  @TempDir Path folder;

  private Deployment deploy(String name) {
    List<String> machines = List.of("127.0.0.1=catalog,column", "127.0.0.2=gateway");
    return Deployment.create(folder.resolve(name), ClusterConfig.spread(machines, 7000, Map.of()));
  }

  private static Secrets secrets(Deployment deployment, String node) {
    return ConfigFile.in(deployment.machineFolder(deployment.file().read().node(node))).secrets();
  }

  @Test
  void eachMachineGetsOnlyTheSecretsThatItNeeds() throws IOException {
    Deployment deployment = deploy("it's here");
    assertThat(secrets(deployment, "gateway-1").folder().toFile().list())
        .containsExactlyInAnyOrder(
            "cluster-secret", "monitor-token", "password", "ca.pem", "machine.pem", "machine.key");
    assertThat(secrets(deployment, "column-1").folder().toFile().list())
        .doesNotContain("password", "ca.key");
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
            .isEqualTo("rw-------");
      }
    }
    assertThat(ConnectionSettings.read(deployment.file().folder()).variables())
        .containsEntry("PGSSLMODE", "verify-full")
        .containsEntry("PGSSLROOTCERT", deployment.file().secrets().authorityFile().toString());
  }

  @Test
  void aRecoveryOrARemovalWritesMachinesFoldersOnlyInTheOperatorsOwn() throws IOException {
    Deployment deployment = deploy("operator");
    Path machine = deployment.machineFolder(deployment.file().read().node("gateway-1"));
    Path local = folder.resolve("local");
    LocalCluster.create(local, ClusterConfig.local(7000, Map.of()));
    for (Path other : List.of(machine, local)) {
      new Deployment(ConfigFile.in(other)).writeMachinesIfAny();
      assertThat(other.resolve("machines")).doesNotExist();
    }

    Files.delete(ConfigFile.in(machine).path());
    deployment.writeMachinesIfAny();
    assertThat(ConfigFile.in(machine).path()).exists();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ca.key", "cluster-secret"})
  void aSecretThatOthersCanReadIsNotPassedOn(String name) throws IOException {
    Deployment deployment = deploy("careless");
    Files.setPosixFilePermissions(
        deployment.file().secrets().folder().resolve(name),
        PosixFilePermissions.fromString("rw-r--r--"));
    assertThatThrownBy(deployment::refresh).hasMessageContainingAll(name, "0600");
  }

  @Test
  void theOperatorsFolderCanBeMoved() throws IOException {
    Path moved = Files.move(deploy("here").file().folder(), folder.resolve("it's there"));
    String authority = moved.resolve("secrets/ca.pem").toString();
    assertThat(ConnectionSettings.read(moved).variables())
        .containsEntry("PGSSLROOTCERT", authority);
    Process shell =
        new ProcessBuilder("bash", "-c", "source \"it's there/env\" && printenv PGSSLROOTCERT")
            .directory(folder.toFile())
            .start();
    assertThat(shell.inputReader().readLine()).isEqualTo(authority);
  }

  @Test
  void onlyTheClustersOwnCertificatesAreAccepted() {
    Deployment ours = deploy("ours");
    Credentials server = secrets(ours, "column-1").credentials("server", true);
    Credentials client = secrets(ours, "gateway-1").credentials("client", true);
    Credentials stranger = secrets(deploy("theirs"), "column-1").credentials("stranger", true);

    assertThat(echo(client, server)).isEqualTo("x".repeat(1 << 20));
    for (Credentials wrong :
        List.of(
            new Credentials("plain", client.secret(), null),
            new Credentials("foreign", client.secret(), stranger.tls()))) {
      assertThatThrownBy(() -> echo(wrong, server)).isInstanceOf(IsochronException.class);
      assertThatThrownBy(() -> echo(client, wrong)).isInstanceOf(IsochronException.class);
    }
    // The gateway's certificate is for another address.
    assertThatThrownBy(() -> echo(server, client)).isInstanceOf(IsochronException.class);
  }

  private static String echo(Credentials from, Credentials to) {
    List<Throwable> halts = new CopyOnWriteArrayList<>();
    try (NettyNetwork server = new NettyNetwork(to, 1, 1, halts::add);
        NettyNetwork client = new NettyNetwork(from, 1, 1, halts::add)) {
      server.serve(ECHO, CompletableFuture::completedFuture);
      String address = "127.0.0.1:" + server.listen(new Address("127.0.0.1", 0));
      return Futures.join(client.call(address, ECHO, "x".repeat(1 << 20), Duration.ofMinutes(1)));
    } finally {
      assertThat(halts).isEmpty();
    }
  }
}
