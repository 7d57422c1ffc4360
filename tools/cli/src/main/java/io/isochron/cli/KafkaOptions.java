package io.isochron.cli;

import io.isochron.feeds.KafkaTopic;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a command reaches Kafka. */
final class KafkaOptions {
  @Option(
      names = "--kafka-config",
      paramLabel = "FILE",
      description =
          "Properties for Kafka's client, such as those of TLS and SASL. Off loopback, security.protocol is SSL unless it is set there.")
  @Nullable Path file;

  KafkaTopic topic(String url) {
    return KafkaTopic.of(url, file);
  }
}
