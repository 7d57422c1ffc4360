package io.isochron.testkit.tools;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A throw-away Kafka broker, with a plain port and one that asks for TLS and a password. */
public final class KafkaServer extends RealServer {
  private final ServerPort controller = ServerPort.claim();
  private final ServerPort secured = ServerPort.claim();

  public KafkaServer() throws IOException {
    super(0);
    start();
  }

  /** The command for a main class of Kafka's, whose jars are kept apart from ours. */
  static List<String> java(String... arguments) throws IOException {
    Path jars =
        Tools.once(
            "kafka-4.4",
            folder -> {
              try (InputStream pom =
                  requireNonNull(KafkaServer.class.getResourceAsStream("kafka-servers.xml"))) {
                Files.copy(pom, Files.createDirectory(folder).resolve("pom.xml"));
              }
              Path maven = Tools.find("mvn", "maven", Tools.checkout().resolve(".tools/maven/bin"));
              Tools.run(
                  folder,
                  List.of(
                      maven.toString(),
                      "-B",
                      "-q",
                      "org.apache.maven.plugins:maven-dependency-plugin:3.11.0:copy-dependencies",
                      "-DoutputDirectory=lib"));
            });
    return Stream.concat(
            Stream.of(
                program("java"),
                "-Xmx700m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                jars.resolve("lib") + "/*"),
            Stream.of(arguments))
        .toList();
  }

  private static String program(String name) {
    return Path.of(System.getProperty("java.home"), "bin", name).toString();
  }

  public String address() {
    return "127.0.0.1:" + port;
  }

  @Override
  public String url() {
    return "kafka://" + address();
  }

  public String securedUrl() {
    return "kafka://127.0.0.1:" + secured.number();
  }

  /** The properties that a client of {@link #securedUrl} needs. */
  public String securedProperties() {
    return """
        security.protocol=SASL_SSL
        ssl.truststore.location=%s
        ssl.truststore.password=unguarded
        sasl.mechanism=PLAIN
        sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required username="app" password="%s";
        """
        .formatted(folder.resolve("keys.p12"), password);
  }

  @Override
  protected void initialize() throws IOException {
    String keys =
        "-genkeypair -keyalg EC -dname CN=kafka -ext san=ip:127.0.0.1 -keystore keys.p12 -storepass unguarded";
    Tools.run(
        folder, Stream.concat(Stream.of(program("keytool")), Stream.of(keys.split(" "))).toList());
    Files.writeString(
        folder.resolve("broker.properties"),
        """
        process.roles=broker,controller
        node.id=1
        log.dirs=data
        controller.listener.names=CONTROLLER
        controller.quorum.voters=1@127.0.0.1:%2$d
        listeners=PLAINTEXT://127.0.0.1:%1$d,CONTROLLER://127.0.0.1:%2$d,SASL_SSL://127.0.0.1:%3$d
        listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,SASL_SSL:SASL_SSL
        ssl.keystore.location=keys.p12
        ssl.keystore.password=unguarded
        sasl.enabled.mechanisms=PLAIN
        listener.name.sasl_ssl.plain.sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required user_app="%4$s";
        num.partitions=3
        offsets.topic.num.partitions=1
        offsets.topic.replication.factor=1
        transaction.state.log.num.partitions=1
        transaction.state.log.replication.factor=1
        transaction.state.log.min.isr=1
        """
            .formatted(port, controller.number(), secured.number(), password));
    Tools.run(
        folder,
        java(
            "kafka.tools.StorageTool",
            "format",
            "-t",
            "AAAAAAAAAAAAAAAAAAAAAg",
            "-c",
            "broker.properties"));
  }

  @Override
  protected List<String> command() throws IOException {
    return java("kafka.Kafka", "broker.properties");
  }

  @Override
  protected String readyLine() {
    return "Kafka Server started";
  }

  @Override
  protected void stop() throws IOException {
    kill();
    controller.close();
    secured.close();
  }
}
