package io.isochron.feeds.follow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.isochron.core.error.SqlState;
import io.isochron.feeds.KafkaTopic;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TransactionAbortableException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Sends events in Kafka's transactions. Each also stores its last delta, as the metadata of a
 * consumer group's offset, so Kafka itself says where to go on. The offset is the number of
 * partitions that rows are spread over, which stays as it first was, so that each row's events stay
 * in order.
 */
public final class KafkaOutlet implements Outlet {
  private static final byte[] KEY_OF_NO_ROW = "{}".getBytes(UTF_8);

  private final KafkaTopic topic;
  private final boolean startIsNamed;
  private final TopicPartition first;
  private @Nullable Session session;
  private boolean hasOpened;

  private record Session(
      KafkaProducer<byte[], byte[]> producer,
      ConsumerGroupMetadata group,
      int partitions,
      int ofRows,
      String identity) {}

  /** {@code startIsNamed} if the user has said where to begin should Kafka not know. */
  public KafkaOutlet(KafkaTopic topic, boolean startIsNamed) {
    this.topic = topic;
    this.startIsNamed = startIsNamed;
    first = new TopicPartition(topic.name(), 0);
  }

  @Override
  public long open(Registration consumer) {
    close();
    String id = "isochron-follow-" + topic.name() + "-" + consumer.name();
    try (var reader =
        new KafkaConsumer<>(
            topic.configuration(
                Map.of(),
                Map.of(
                    "group.id",
                    id,
                    "enable.auto.commit",
                    false,
                    "isolation.level",
                    "read_committed")),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer())) {
      var producer = producer(id);
      session = new Session(producer, reader.groupMetadata(), 0, 0, consumer.identity());
      // This fences any earlier follower, and settles its transaction.
      producer.initTransactions();
      int partitions = producer.partitionsFor(topic.name()).size();
      OffsetAndMetadata stored = reader.committed(Set.of(first)).get(first);
      int ofRows =
          stored == null || stored.offset() == 0
              ? partitions
              : Math.clamp(stored.offset(), 1, partitions);
      session =
          new Session(producer, reader.groupMetadata(), partitions, ofRows, consumer.identity());
      long delta = position(consumer, stored);
      producer.beginTransaction();
      commit(delta);
      hasOpened = true;
      return delta;
    } catch (KafkaException e) {
      throw failure(e);
    }
  }

  private KafkaProducer<byte[], byte[]> producer(String id) {
    return new KafkaProducer<>(
        topic.configuration(
            Map.of(
                "compression.type",
                "lz4",
                "batch.size",
                512 << 10,
                "buffer.memory",
                128L << 20,
                "max.request.size",
                64 << 20,
                "max.block.ms",
                30_000,
                "retry.backoff.ms",
                20,
                "transaction.timeout.ms",
                900_000),
            Map.of("transactional.id", id, "enable.idempotence", true, "acks", "all")),
        new ByteArraySerializer(),
        new ByteArraySerializer());
  }

  private long position(Registration consumer, @Nullable OffsetAndMetadata stored) {
    String prefix = consumer.identity() + " delta ";
    if (stored != null && stored.metadata().startsWith(prefix)) {
      return Math.max(
          consumer.delta(), Long.parseLong(stored.metadata().substring(prefix.length())));
    }
    if (consumer.mayHaveSent() && !startIsNamed) {
      throw SqlState.UNAVAILABLE.error(
          "consumer \"%s\" has reached delta %d, but %s has no note of how far it got there; give --after-delta with that delta, or with that of the topic's last \"end\" event if it is later"
              .formatted(consumer.name(), consumer.delta(), topic));
    }
    return consumer.delta();
  }

  @Override
  public boolean isKeyed() {
    return true;
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // A failed send fails its transaction's commit.
  public void send(List<Event> events) {
    Session open = requireNonNull(session);
    try {
      for (Event event : events) {
        byte[] key = event.key();
        if (key == null) {
          for (int partition = 0; partition < open.partitions; partition++) {
            open.producer.send(
                new ProducerRecord<>(topic.name(), partition, KEY_OF_NO_ROW, event.json()));
          }
        } else {
          open.producer.send(
              new ProducerRecord<>(
                  topic.name(),
                  Utils.toPositive(event.keyHash()) % open.ofRows,
                  key,
                  event.json()));
        }
      }
    } catch (KafkaException e) {
      throw failure(e);
    }
  }

  @Override
  public void commit(long delta) {
    Session open = requireNonNull(session);
    try {
      open.producer.sendOffsetsToTransaction(
          Map.of(first, new OffsetAndMetadata(open.ofRows, open.identity + " delta " + delta)),
          open.group);
      open.producer.commitTransaction();
      open.producer.beginTransaction();
    } catch (KafkaException e) {
      throw failure(e);
    }
  }

  private RuntimeException failure(KafkaException e) {
    if (KafkaTopic.isCausedBy(e, ProducerFencedException.class)
        || KafkaTopic.isCausedBy(e, InvalidProducerEpochException.class)) {
      return SqlState.OBJECT_IN_USE.error(
          "another follower of this name has taken over %s, or a delta took longer than transaction.timeout.ms; nothing was sent twice"
              .formatted(topic),
          e);
    }
    boolean passes =
        KafkaTopic.isCausedBy(e, RetriableException.class)
            || KafkaTopic.isCausedBy(e, TransactionAbortableException.class);
    return hasOpened && passes ? new Interrupted(topic.failure(e)) : topic.failure(e);
  }

  @Override
  public void close() {
    if (session != null) {
      session.producer.close(Duration.ofSeconds(2));
      session = null;
    }
  }
}
