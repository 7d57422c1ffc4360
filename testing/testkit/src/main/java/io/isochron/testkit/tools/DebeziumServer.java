package io.isochron.testkit.tools;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.util.List;

/**
 * Kafka Connect with Debezium's usual settings, which sends each table of a PostgreSQL to the topic
 * {@code source.SCHEMA.TABLE}. That server needs {@code wal_level=logical}.
 */
public final class DebeziumServer extends RealServer {
  private final URI source;
  private final KafkaServer kafka;

  public DebeziumServer(RealServer postgres, KafkaServer kafka) throws IOException {
    super(0);
    this.source = URI.create(postgres.url());
    this.kafka = kafka;
    start();
  }

  @Override
  public String url() {
    return "http://127.0.0.1:" + port;
  }

  @Override
  protected void initialize() throws IOException {
    Files.createDirectory(folder.resolve("data"));
    Files.writeString(
        folder.resolve("worker.properties"),
        """
        bootstrap.servers=%s
        listeners=%s
        key.converter=org.apache.kafka.connect.json.JsonConverter
        value.converter=org.apache.kafka.connect.json.JsonConverter
        offset.storage.file.filename=data/offsets
        plugin.discovery=service_load
        """
            .formatted(kafka.address(), url()));
    String[] login = source.getUserInfo().split(":", 2);
    Files.writeString(
        folder.resolve("source.properties"),
        """
        name=source
        connector.class=io.debezium.connector.postgresql.PostgresConnector
        plugin.name=pgoutput
        topic.prefix=source
        skipped.operations=none
        database.hostname=127.0.0.1
        database.port=%d
        database.user=%s
        database.password=%s
        database.dbname=postgres
        """
            .formatted(source.getPort(), login[0], login[1]));
  }

  @Override
  protected List<String> command() throws IOException {
    return KafkaServer.java(
        "org.apache.kafka.connect.cli.ConnectStandalone", "worker.properties", "source.properties");
  }

  @Override
  protected String readyLine() {
    return "Processing messages";
  }
}
