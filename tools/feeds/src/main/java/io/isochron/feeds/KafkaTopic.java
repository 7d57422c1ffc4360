package io.isochron.feeds;

import io.isochron.config.TextFiles;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.io.StringReader;
import java.net.URL;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * A topic, and how to reach its brokers.
 *
 * @param settings the user's own, as Kafka's clients name them; they may hold secrets
 */
public record KafkaTopic(String brokers, String name, Map<String, String> settings) {
  private static final String BROKER = "(?:[\\w.-]+|\\[[0-9a-fA-F:.]+]):\\d{1,5}";
  private static final Pattern URL =
      Pattern.compile("kafka://(" + BROKER + "(?:," + BROKER + ")*)/([\\w.-]{1,249})");
  private static final Pattern LOOPBACK =
      Pattern.compile("(?:(?:localhost|127(?:\\.\\d+){3}|\\[::1]):\\d+,?)+");

  /** Reads a URL, and a file of client properties if there is one. */
  public static KafkaTopic of(String url, @Nullable Path file) {
    Matcher parts = URL.matcher(url);
    if (!parts.matches()) {
      throw SqlState.INVALID_PARAMETER.error(
          "name the topic as kafka://host:port/topic, and put any password in the file of --kafka-config");
    }
    Properties properties = new Properties();
    if (file != null) {
      try {
        properties.load(new StringReader(TextFiles.read(file)));
      } catch (IOException | IllegalArgumentException e) {
        throw SqlState.BAD_CONFIGURATION.error(
            file + " is no file of properties: " + e.getMessage(), e);
      }
    }
    Map<String, String> settings = new HashMap<>();
    settings.put(
        "security.protocol", LOOPBACK.matcher(parts.group(1)).matches() ? "PLAINTEXT" : "SSL");
    properties.stringPropertyNames().forEach(key -> settings.put(key, properties.getProperty(key)));
    return new KafkaTopic(parts.group(1), parts.group(2), settings);
  }

  /** A client's configuration: some defaults, then the user's settings, then what must hold. */
  public Map<String, Object> configuration(Map<String, ?> defaults, Map<String, ?> fixed) {
    Map<String, Object> all = new HashMap<>(defaults);
    all.put("enable.metrics.push", false);
    all.putAll(settings);
    all.putAll(fixed);
    all.put("bootstrap.servers", brokers);
    return all;
  }

  /** Whether a failure or one of its causes is of a class. */
  public static boolean isCausedBy(Throwable failure, Class<? extends Throwable> kind) {
    return causes(failure).anyMatch(kind::isInstance);
  }

  private static Stream<Throwable> causes(Throwable failure) {
    Throwable cause = failure.getCause();
    return cause == null ? Stream.of(failure) : Stream.concat(Stream.of(failure), causes(cause));
  }

  /** What the user is told of a failure of Kafka's client. */
  public IsochronException failure(KafkaException failure) {
    String words =
        causes(failure)
            .map(Throwable::getMessage)
            .filter(Objects::nonNull)
            .distinct()
            .collect(Collectors.joining(": "));
    return SqlState.IO_ERROR.error(
        "%s, with security.protocol %s: %s"
            .formatted(this, settings.get("security.protocol"), words),
        failure);
  }

  @Override
  public String toString() {
    return "kafka://" + brokers + "/" + name;
  }
}
