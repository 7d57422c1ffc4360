package io.isochron.cli.cluster;

import io.isochron.catalog.state.Node;
import io.isochron.client.ConnectionSettings;
import io.isochron.config.Authority;
import io.isochron.config.ClusterConfig;
import io.isochron.config.ConfigFile;
import io.isochron.config.NodeConfig;
import io.isochron.config.Secrets;
import io.isochron.config.Servers;
import io.isochron.core.error.SqlState;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The operator's folder for a cluster of real machines. Under {@code machines/} it holds what is to
 * be copied to each of them.
 */
public record Deployment(ConfigFile file) {
  /** Writes the configuration, secrets and certificates of a new cluster. */
  public static Deployment create(Path folder, ClusterConfig config) {
    config.check();
    config.nodes().forEach(node -> Servers.refuseAtFirst(node.role()));
    Deployment deployment = new Deployment(ConfigFile.in(folder));
    try (var _ = deployment.file.lock()) {
      if (LocalCluster.existsIn(folder)) {
        throw SqlState.BAD_CONFIGURATION.error(folder + " already holds a cluster");
      }
      Secrets secrets = deployment.file.secrets();
      secrets.generate();
      Authority authority = new Authority(secrets);
      authority.create();
      authority.issue("operator.invalid", secrets);
      deployment.file.write(config);
      deployment.writeMachines(config);
      return deployment;
    }
  }

  public Path machineFolder(NodeConfig node) {
    return machines().resolve(node.rpc().address().host());
  }

  private Path machines() {
    return file.folder().resolve("machines");
  }

  /**
   * Brings {@code env} and each machine's folder up to date. Only those with a gateway get the
   * password.
   */
  public void writeMachines() {
    try (var _ = file.lock()) {
      writeMachines(file.read());
    }
  }

  /**
   * The same, after a change that needs no new certificate. The file may then be a local cluster's,
   * or a machine's own copy, and those have nothing to bring up to date.
   */
  public void writeMachinesIfAny() {
    if (Files.exists(machines()) || new Authority(file.secrets()).hasKey()) {
      writeMachines();
    }
  }

  /** The same, for secrets that an operator may have touched. */
  public void refresh() {
    file.secrets().requirePrivate();
    writeMachines();
  }

  private void writeMachines(ClusterConfig config) {
    ConnectionSettings.of(config, file.secrets()).write(file.folder());
    for (NodeConfig node : config.nodes()) {
      ConfigFile machine = ConfigFile.in(machineFolder(node));
      if (!Files.exists(machine.secrets().certificateFile())) {
        new Authority(file.secrets()).issue(node.rpc().address().host(), machine.secrets());
      }
      file.secrets().shareWith(machine.secrets(), node.role().equals(Node.GATEWAY));
      new Servers(file.secrets()).share(node, machine.secrets());
      machine.write(config);
    }
  }
}
