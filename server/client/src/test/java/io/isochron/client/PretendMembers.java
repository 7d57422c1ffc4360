package io.isochron.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.config.ClusterConfig;
import io.isochron.config.ConfigFile;
import io.isochron.config.TextFiles;
import io.isochron.rpc.Address;
import io.isochron.rpc.NettyNetwork;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A cluster.yaml whose catalog members are ports at which a test gives the answers. */
final class PretendMembers implements AutoCloseable {
  final ConfigFile file;
  final List<NettyNetwork> ports = new ArrayList<>();
  private final List<Throwable> halts = new CopyOnWriteArrayList<>();

  PretendMembers(Path folder, int count) {
    file = ConfigFile.in(folder);
    file.secrets().generate();
    StringBuilder text =
        new StringBuilder(
            """
            version: 1
            tls: false
            nodes:
              first: {role: gateway, address: '127.0.0.1:19001', sql_address: '127.0.0.1:19000'}
            """);
    for (int number = 1; number <= count; number++) {
      String name = "catalog-" + number;
      ports.add(new NettyNetwork(file.secrets().credentials(name, false), 1, 1, halts::add));
      int port = ports.getLast().listen(new Address("127.0.0.1", 0));
      text.append("  " + name + ": {role: catalog, address: '127.0.0.1:" + port + "'}\n");
    }
    TextFiles.write(file.path(), text.toString());
  }

  ClusterConfig config() {
    return file.read();
  }

  @Override
  public void close() {
    ports.forEach(NettyNetwork::close);
    assertThat(halts).isEmpty();
  }
}
