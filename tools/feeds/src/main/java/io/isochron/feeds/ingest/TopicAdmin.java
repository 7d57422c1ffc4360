package io.isochron.feeds.ingest;

import static java.util.Objects.requireNonNull;

import io.isochron.feeds.KafkaTopic;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Asks Kafka about a topic. */
final class TopicAdmin implements AutoCloseable {
  static final int PATIENCE_MILLIS = 30_000;

  /** A topic that is deleted and made again has another id, and its offsets mean other records. */
  record Layout(String id, int partitions) {}

  private final KafkaTopic topic;
  private final Admin admin;

  TopicAdmin(KafkaTopic topic) {
    this.topic = topic;
    admin =
        Admin.create(
            topic.configuration(Map.of("default.api.timeout.ms", PATIENCE_MILLIS), Map.of()));
  }

  KafkaTopic topic() {
    return topic;
  }

  /** Nothing if there is no such topic. */
  Optional<Layout> layout() {
    return answer(
            admin.describeTopics(List.of(topic.name())).allTopicNames(),
            UnknownTopicOrPartitionException.class)
        .map(it -> requireNonNull(it.get(topic.name())))
        .map(it -> new Layout(it.topicId().toString(), it.partitions().size()));
  }

  /** Also if this user may not see its settings. */
  boolean mayBeCompacted() {
    return settings().map(TopicAdmin::compacts).orElse(true);
  }

  /** How long a tombstone stays, which may be for ever. Nothing if this user may not see that. */
  OptionalLong tombstoneMillis() {
    return settings()
        .map(
            it ->
                compacts(it)
                    ? Long.parseLong(it.get("delete.retention.ms").value())
                    : Long.MAX_VALUE)
        .map(OptionalLong::of)
        .orElse(OptionalLong.empty());
  }

  private static boolean compacts(Config settings) {
    return settings.get("cleanup.policy").value().contains("compact");
  }

  private Optional<Config> settings() {
    ConfigResource name = new ConfigResource(ConfigResource.Type.TOPIC, topic.name());
    return answer(admin.describeConfigs(List.of(name)).all(), AuthorizationException.class)
        .map(it -> it.get(name));
  }

  private static <T> Optional<T> answer(KafkaFuture<T> asked, Class<? extends Throwable> none) {
    try {
      return Optional.of(asked.toCompletionStage().toCompletableFuture().join());
    } catch (CompletionException e) {
      if (KafkaTopic.isCausedBy(e, none)) {
        return Optional.empty();
      }
      throw e.getCause() instanceof KafkaException cause ? cause : new KafkaException(e);
    }
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }
}
