package io.isochron.feeds.ingest;

import static java.util.Objects.requireNonNull;

import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.feeds.KafkaTopic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/** Reads all partitions of a topic from given offsets. It joins no group, and commits nothing. */
final class TopicReader implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** The header of a record before which Kafka has none at the offset, as after compaction. */
  static final String AFTER_GAP = "isochron.after.gap";

  /** A topic that is deleted and made again has another id, and its offsets mean other records. */
  record Layout(String id, int partitions) {}

  private final KafkaTopic topic;
  private final List<Ingest.Skip> skips;
  private final Admin admin;
  private final KafkaConsumer<byte[], byte[]> consumer;

  /** For each partition, the offset after the last that has been given out. */
  private long[] given = {};

  private @Nullable Layout sought;

  TopicReader(KafkaTopic topic, List<Ingest.Skip> skips) {
    this.topic = topic;
    this.skips = skips;
    int patience = (int) PATIENCE.toMillis();
    consumer =
        new KafkaConsumer<>(
            topic.configuration(
                Map.of(
                    "max.partition.fetch.bytes",
                    8 << 20,
                    "receive.buffer.bytes",
                    -1,
                    "default.api.timeout.ms",
                    patience),
                Map.of(
                    "enable.auto.commit",
                    false,
                    "isolation.level",
                    "read_committed",
                    "auto.offset.reset",
                    "none",
                    "allow.auto.create.topics",
                    false,
                    "max.poll.records",
                    5000)),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer());
    admin = Admin.create(topic.configuration(Map.of("default.api.timeout.ms", patience), Map.of()));
  }

  /** Nothing if there is no such topic. */
  Optional<Layout> layout() {
    try {
      TopicDescription description =
          requireNonNull(
              admin
                  .describeTopics(List.of(topic.name()))
                  .allTopicNames()
                  .toCompletionStage()
                  .toCompletableFuture()
                  .join()
                  .get(topic.name()));
      return Optional.of(
          new Layout(description.topicId().toString(), description.partitions().size()));
    } catch (CompletionException e) {
      if (KafkaTopic.isCausedBy(e, UnknownTopicOrPartitionException.class)) {
        return Optional.empty();
      }
      throw e.getCause() instanceof KafkaException cause ? cause : new KafkaException(e);
    }
  }

  List<Long> earliest(Layout layout) {
    return inOrder(layout, consumer.beginningOffsets(partitions(layout)));
  }

  List<Long> latest(Layout layout) {
    return inOrder(layout, consumer.endOffsets(partitions(layout)));
  }

  private List<Long> inOrder(Layout layout, Map<TopicPartition, Long> offsets) {
    return partitions(layout).stream().map(offsets::get).toList();
  }

  private List<TopicPartition> partitions(Layout layout) {
    return IntStream.range(0, layout.partitions).mapToObj(this::partition).toList();
  }

  private TopicPartition partition(int number) {
    return new TopicPartition(topic.name(), number);
  }

  void seek(Layout layout, List<Long> offsets) {
    given = offsets.stream().mapToLong(Long::longValue).toArray();
    sought = layout;
    consumer.assign(partitions(layout));
    List<Long> earliest = earliest(layout);
    for (int number = 0; number < given.length; number++) {
      long from = given[number];
      for (Ingest.Skip skip : skips) {
        from =
            skip.covers(number, from)
                ? Math.clamp(earliest.get(number), from, skip.last() + 1)
                : from;
      }
      consumer.seek(partition(number), from);
    }
  }

  List<ConsumerRecord<byte[], byte[]>> poll(Duration wait) {
    try {
      List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
      for (ConsumerRecord<byte[], byte[]> record : consumer.poll(wait)) {
        if (record.offset() > given[record.partition()]) {
          record.headers().add(AFTER_GAP, Bytes.EMPTY);
        }
        records.add(record);
        given[record.partition()] = record.offset() + 1;
      }
      return records;
    } catch (OffsetOutOfRangeException e) {
      if (layout().equals(Optional.ofNullable(sought))) {
        throw gone(e);
      }
      throw new UnknownTopicOrPartitionException("the topic has changed", e);
    }
  }

  private IsochronException gone(OffsetOutOfRangeException failure) {
    var wanted = failure.offsetOutOfRangePartitions().entrySet().iterator().next();
    int number = wanted.getKey().partition();
    long first =
        requireNonNull(consumer.beginningOffsets(List.of(wanted.getKey())).get(wanted.getKey()));
    return SqlState.HISTORY_GONE.error(
        "topic %s, partition %d, offset %d: ".formatted(topic.name(), number, wanted.getValue())
            + (first > wanted.getValue()
                ? "Kafka has deleted it before it was applied; to go on without what is gone, run again with --skip %d:%d-%d"
                    .formatted(number, wanted.getValue(), first - 1)
                : "the partition ends before it, so Kafka has lost records that were applied; ingest from a new topic"),
        failure);
  }

  /**
   * Lines for the offsets after the last records that hold none, such as the ends of transactions.
   * Were they not stored, their deletion would look like a loss.
   */
  List<Line> passed() {
    List<Line> lines = new ArrayList<>();
    for (int number = 0; number < given.length; number++) {
      long position = consumer.position(partition(number));
      if (position > given[number]) {
        lines.add(Line.passing(number, position - 1));
        given[number] = position;
      }
    }
    return lines;
  }

  boolean hasReached(List<Long> offsets) {
    return IntStream.range(0, offsets.size())
        .allMatch(number -> consumer.position(partition(number)) >= offsets.get(number));
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }
}
