package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.isochron.cli.cluster.LocalCluster;
import io.isochron.client.ConnectionSettings;
import io.isochron.config.ClusterConfig;
import io.isochron.loader.input.Dialect;
import io.isochron.loader.load.Load;
import io.isochron.loader.load.Loader;
import io.isochron.testkit.tools.KafkaServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands that go on running while the cluster at their address loses its last deltas. */
class FeedsAcrossLossTest extends OnCluster {
  private final List<Process> ingests = new ArrayList<>();
  @TempDir Path folder;

  @Override
  ClusterConfig configure(ClusterConfig usual, Path folder) {
    return ClusterConfig.local(
        usual.node("gateway-1").sqlPort().listen().port(),
        Map.of("catalog", 1, "memory", 0, "analytic", 0));
  }

  @AfterEach
  void stopIngests() {
    ingests.forEach(it -> it.destroyForcibly().onExit().join());
  }

  @Test
  void neitherIngestNorALoadInPartsPassesOverWhatWasLost() throws Exception {
    first.run("CREATE USER feeder SUPERUSER PASSWORD 'x'");
    for (String table : List.of("busy", "idle", "loaded")) {
      first.run("CREATE TABLE %s (n INTEGER) WITH (shards = 1)".formatted(table));
    }
    Run.of(folder, cluster.folder().toString(), "backup", "--to", "place").succeeded();
    ConnectionSettings feeder =
        cluster.connection().with("PGUSER", "feeder").with("PGPASSWORD", "x");
    try (KafkaServer kafka = new KafkaServer();
        var producer =
            new KafkaProducer<>(
                Map.<String, Object>of("bootstrap.servers", kafka.address()),
                new StringSerializer(),
                new StringSerializer())) {
      for (String table : List.of("busy", "idle")) {
        producer.send(new ProducerRecord<>(table, 0, null, "{\"n\":1}")).get();
        ingest(table, kafka, feeder);
      }
      assertThat(rowsOnceItHas(1, "busy")).isEqualTo(rowsOnceItHas(1, "idle"));

      List<Path> files =
          List.of(
              Files.writeString(folder.resolve("1"), "1\n"),
              Files.writeString(folder.resolve("2"), "2\n"));
      Load load = new Load("loaded", files, Dialect.of(false), "all", Duration.ZERO, 0, false, 2);
      Consumer<String> betweenParts =
          note -> {
            if (note.startsWith("all/1, files")) {
              cluster.down();
              var record = new ProducerRecord<String, String>("busy", 0, null, "{\"n\":2}");
              assertDoesNotThrow(() -> producer.send(record).get());
              assertDoesNotThrow(this::restore);
            }
          };
      assertThatThrownBy(() -> Loader.load(feeder, load, betweenParts))
          .hasMessageContaining("has lost all/1");
      Loader.load(feeder, load, _ -> {});
      assertThat(rowsOnceItHas(2, "loaded")).containsExactly("1", "2");
      assertThat(rowsOnceItHas(2, "busy")).containsExactly("1", "2");
      assertThat(rowsOnceItHas(1, "idle")).containsExactly("1");
    }
  }

  private void ingest(String table, KafkaServer kafka, ConnectionSettings login) throws Exception {
    ProcessBuilder command =
        Run.builder(folder, ".", "ingest", table, "--from", kafka.url() + "/" + table);
    command.command().removeAll(List.of("--dir", "."));
    command.environment().putAll(login.variables());
    command.redirectOutput(ProcessBuilder.Redirect.appendTo(folder.resolve("log").toFile()));
    ingests.add(command.start());
  }

  private void restore() throws Exception {
    String command =
        "restore --from place --port %d --nodes catalog=1,memory=0,analytic=0"
            .formatted(cluster.connection().gateways().getFirst().port());
    Path restored = cluster.folder().resolve("restored");
    Run run = Run.of(folder, restored.toString(), command.split(" "));
    cluster = LocalCluster.open(restored);
    run.succeeded();
  }

  private List<String> rowsOnceItHas(int row, String table) throws Exception {
    try (Client client = connectTo(0)) {
      while (client.rows("SELECT n FROM %s WHERE n = %d".formatted(table, row)).isEmpty()) {
        assertThat(ingests).as(Files.readString(folder.resolve("log"))).allMatch(Process::isAlive);
        Thread.sleep(50);
      }
      return client.rows("SELECT n FROM %s ORDER BY sys_from, n".formatted(table));
    }
  }
}
