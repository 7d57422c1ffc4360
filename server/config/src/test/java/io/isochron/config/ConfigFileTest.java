package io.isochron.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.core.error.IsochronException;
import io.isochron.rpc.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigFileTest {
  private static final String GOOD =
      """
      version: 1
      nodes:
        catalog-1: {role: catalog, address: "127.0.0.1:1"}
        gateway-1: {role: gateway, address: "127.0.0.1:2", sql_address: "127.0.0.1:3"}
        column-1: {role: column, address: "127.0.0.1:4", apply_rows_per_second: 100}
      """;

  @TempDir Path folder;

  @Test
  void whatIsWrittenIsReadBack() {
    ClusterConfig local = ClusterConfig.local(7000, Map.of("gateway", 3));
    NodeConfig node = local.node("column-1").withApplyRowsPerSecond(5).withMemoryMb(300);
    ClusterConfig config =
        local.with(node.withPorts(node.rpc().behind(Address.parse("[::1]:9")), null));
    ConfigFile.in(folder).write(config);
    assertThat(ConfigFile.in(folder).read()).isEqualTo(config);
  }

  @Test
  void aLocalClusterGivesClientsItsFirstPortsAndEachNodeItsOwnMachine() {
    ClusterConfig config = ClusterConfig.local(7000, Map.of());
    assertThat(config.withRole("gateway"))
        .map(node -> node.sqlPort().address().port())
        .containsExactly(7000, 7001);
    assertThat(config.nodes()).map(NodeConfig::machine).doesNotHaveDuplicates();
    assertThat(
            config.nodes().stream().flatMap(NodeConfig::ports).map(port -> port.address().port()))
        .doesNotHaveDuplicates()
        .allMatch(port -> port >= 7000 && port < 7100);
  }

  @Test
  void nodesOfOneRoleAreDealtToDifferentMachines() {
    ClusterConfig config =
        ClusterConfig.spread(List.of("a.example", "b.example", "c.example"), 7000, Map.of());
    assertThat(config.tls()).isTrue();
    assertThat(config.nodes()).map(node -> node.role() + node.machine()).doesNotHaveDuplicates();
    assertThatThrownBy(() -> ClusterConfig.spread(List.of("../up"), 7000, Map.of()))
        .hasMessageContaining("not a host name");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          version: 1            | version: 2        | version: this release reads version 1
          apply_rows_per_second | apply_rows        | nodes.column-1.apply_rows: is not a key here
          second: 100           | second: fast      | nodes.column-1.apply_rows_per_second: must be a whole number
          second: 100           | second: -1        | nodes.column-1.apply_rows_per_second: must be a whole number
          role: column          | role: graph       | nodes.column-1.role: "graph" is not a role
          127.0.0.1:4           | 127.0.0.1         | nodes.column-1.address: "127.0.0.1" is not an address
          127.0.0.1:4           | 127.0.0.1:3       | nodes.column-1.address: 127.0.0.1:3 is already taken by nodes.gateway-1.sql_address
          127.0.0.1:4           | db.example:4      | tls: must be true, since nodes.column-1.address is
          role: column          | role: column, http_address: "db.example:5" | since nodes.column-1.http_address is
          role: column          | role: column, http_address: "[::1]:5", http_listen: "0.0.0.0:5" | since nodes.column-1.http_listen is
          role: column          | role: column, http_listen: "[::1]:5" | nodes.column-1.http_address: is missing
          sql_address           | sql_listen        | nodes.gateway-1.sql_address: is missing
          column-1              | ../column-1       | nodes.../column-1: a name is
          column-1              | gateway-1         | duplicate key gateway-1
          role: catalog         | role: column      | needs a node of the role catalog
          """)
  void anErrorNamesItsKey(String right, String wrong, String message) {
    ConfigFile file = ConfigFile.in(folder);
    TextFiles.write(file.path(), GOOD.replace(right, wrong));
    assertThatThrownBy(file::read)
        .isInstanceOf(IsochronException.class)
        .hasMessageContainingAll("cluster.yaml", message);
  }

  @Test
  void aSecretThatOthersCanReadIsRefused() throws IOException {
    Secrets secrets = ConfigFile.in(folder).secrets();
    secrets.generate();
    assertThat(secrets.password()).hasSize(48);
    Files.setPosixFilePermissions(
        secrets.passwordFile(), PosixFilePermissions.fromString("rw-r-----"));
    assertThatThrownBy(secrets::password).hasMessageContaining("mode 0600");
  }
}
