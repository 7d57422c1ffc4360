package io.isochron.feeds.ingest;

import io.isochron.core.error.SqlState;
import io.isochron.feeds.ingest.TopicAdmin.Layout;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Reads all partitions of a topic from given offsets. It joins no group, and commits nothing. The
 * partitions are merged by their records' timestamps, since keys move when partitions are added.
 */
final class TopicReader implements AutoCloseable {
  /** The header of a record before which Kafka has none at the offset, as after compaction. */
  static final String AFTER_GAP = "isochron.after.gap";

  /** Each partition may have a fetch waiting for its turn. */
  private static final int FETCHED_BYTES = 64 << 20;

  private static final class Partition {
    final TopicPartition name;
    final Queue<ConsumerRecord<byte[], byte[]>> fetched = new ArrayDeque<>();

    /** The offset after the last that has been given out. */
    long given;

    /** As in {@link #epochs}. */
    long epochs;

    Partition(TopicPartition name) {
      this.name = name;
    }
  }

  private final Comparator<Partition> oldestFirst;
  private final TopicAdmin admin;
  private final Layout layout;
  private final List<Partition> partitions;
  private final KafkaConsumer<byte[], byte[]> consumer;

  /** {@code finerTime} orders the records of different partitions that share a timestamp. */
  TopicReader(
      TopicAdmin admin, Layout layout, ToLongFunction<ConsumerRecord<byte[], byte[]>> finerTime) {
    oldestFirst =
        Comparator.<Partition>comparingLong(it -> it.fetched.element().timestamp())
            .thenComparingLong(it -> finerTime.applyAsLong(it.fetched.element()))
            .thenComparingInt(it -> it.name.partition());
    this.admin = admin;
    this.layout = layout;
    partitions =
        IntStream.range(0, layout.partitions())
            .mapToObj(it -> new Partition(new TopicPartition(admin.topic().name(), it)))
            .toList();
    Map<String, Object> defaults =
        Map.of(
            "max.partition.fetch.bytes",
            Math.min(8 << 20, FETCHED_BYTES / layout.partitions()),
            "fetch.max.wait.ms",
            50,
            "receive.buffer.bytes",
            -1,
            "default.api.timeout.ms",
            TopicAdmin.PATIENCE_MILLIS);
    Map<String, Object> fixed =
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
            5000);
    consumer =
        new KafkaConsumer<>(
            admin.topic().configuration(defaults, fixed),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer());
  }

  List<Long> earliest() {
    return inOrder(consumer.beginningOffsets(names(_ -> true)));
  }

  List<Long> latest() {
    return inOrder(consumer.endOffsets(names(_ -> true)));
  }

  /** For each partition, the first offset whose record is of this time or later. */
  List<Long> since(long millis) {
    List<Long> latest = latest();
    Map<TopicPartition, OffsetAndTimestamp> found = firstsSince(millis);
    return names(_ -> true).stream()
        .map(
            it ->
                Optional.ofNullable(found.get(it))
                    .map(OffsetAndTimestamp::offset)
                    .orElse(latest.get(it.partition())))
        .toList();
  }

  /**
   * Where a partition begins.
   *
   * @param millis the timestamp of its first record, or the present if it has none
   */
  record Start(int partition, long offset, long millis) {}

  List<Start> starts() {
    Map<TopicPartition, OffsetAndTimestamp> firsts = firstsSince(0);
    List<Long> earliest = earliest();
    return names(_ -> true).stream()
        .map(
            it ->
                new Start(
                    it.partition(),
                    earliest.get(it.partition()),
                    Optional.ofNullable(firsts.get(it))
                        .map(OffsetAndTimestamp::timestamp)
                        .orElseGet(System::currentTimeMillis)))
        .toList();
  }

  private Map<TopicPartition, OffsetAndTimestamp> firstsSince(long millis) {
    return consumer.offsetsForTimes(
        names(_ -> true).stream().collect(Collectors.toMap(it -> it, _ -> Math.max(0, millis))));
  }

  private List<Long> inOrder(Map<TopicPartition, Long> offsets) {
    return names(_ -> true).stream().map(offsets::get).toList();
  }

  private List<TopicPartition> names(Predicate<Partition> wanted) {
    return partitions.stream().filter(wanted).map(it -> it.name).toList();
  }

  /**
   * For each partition, one more than the epoch of the last leader that was read from, or 0 if that
   * is unknown. By it Kafka tells whether a later leader has cut the log, and used offsets again.
   */
  List<Long> epochs() {
    return partitions.stream().map(it -> it.epochs).toList();
  }

  void seek(List<Long> offsets, List<Long> epochs, List<Ingest.Skip> skips) {
    consumer.assign(names(_ -> true));
    List<Long> earliest = earliest();
    for (Partition partition : partitions) {
      int number = partition.name.partition();
      partition.fetched.clear();
      partition.given = offsets.get(number);
      long from = partition.given;
      for (Ingest.Skip skip : skips) {
        from =
            skip.covers(number, from)
                ? Math.clamp(earliest.get(number), from, skip.last() + 1)
                : from;
      }
      // Kafka forgets the epochs of what it has deleted.
      partition.epochs = from > earliest.get(number) ? epochs.get(number) : 0;
      Optional<Integer> epoch = Optional.of((int) partition.epochs - 1).filter(it -> it >= 0);
      consumer.seek(partition.name, new OffsetAndMetadata(from, epoch, ""));
    }
  }

  List<ConsumerRecord<byte[], byte[]>> poll(Duration wait) {
    fetch(wait);
    List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
    if (partitions.stream().anyMatch(this::awaitsFetch)) {
      return records;
    }
    Queue<Partition> turns = new PriorityQueue<>(oldestFirst);
    partitions.stream().filter(it -> !it.fetched.isEmpty()).forEach(turns::add);
    while (!turns.isEmpty()) {
      Partition next = turns.remove();
      ConsumerRecord<byte[], byte[]> record = next.fetched.remove();
      if (record.offset() > next.given) {
        record
            .headers()
            .add(AFTER_GAP, ByteBuffer.allocate(Long.BYTES).putLong(next.given).array());
      }
      records.add(record);
      next.given = record.offset() + 1;
      if (awaitsFetch(next)) {
        break;
      } else if (!next.fetched.isEmpty()) {
        turns.add(next);
      }
    }
    return records;
  }

  /** The first offset of the gap before a record, or its own. */
  static long gapStart(ConsumerRecord<?, ?> record) {
    Header gap = record.headers().lastHeader(AFTER_GAP);
    return gap == null || gap.value() == null || gap.value().length != Long.BYTES
        ? record.offset()
        : ByteBuffer.wrap(gap.value()).getLong();
  }

  /** Whether its next record, which may be the oldest of all, is still in Kafka. */
  private boolean awaitsFetch(Partition partition) {
    return partition.fetched.isEmpty() && consumer.currentLag(partition.name).orElse(1) > 0;
  }

  private void fetch(Duration wait) {
    consumer.pause(names(it -> !it.fetched.isEmpty()));
    consumer.resume(names(it -> it.fetched.isEmpty()));
    try {
      ConsumerRecords<byte[], byte[]> records = consumer.poll(wait);
      records.forEach(it -> partitions.get(it.partition()).fetched.add(it));
      records
          .nextOffsets()
          .forEach(
              (name, next) ->
                  next.leaderEpoch()
                      .ifPresent(it -> partitions.get(name.partition()).epochs = it + 1L));
    } catch (OffsetOutOfRangeException e) {
      throw gone(e);
    }
  }

  private long position(Partition partition) {
    try {
      return partition.fetched.isEmpty()
          ? consumer.position(partition.name)
          : partition.fetched.element().offset();
    } catch (OffsetOutOfRangeException e) {
      throw gone(e);
    }
  }

  private RuntimeException gone(OffsetOutOfRangeException failure) {
    if (!admin.layout().equals(Optional.of(layout))) {
      return new UnknownTopicOrPartitionException("the topic has changed", failure);
    }
    var wanted = failure.offsetOutOfRangePartitions().entrySet().iterator().next();
    int number = wanted.getKey().partition();
    long first = earliest().get(number);
    return SqlState.HISTORY_GONE.error(
        "topic %s, partition %d, offset %d: "
                .formatted(admin.topic().name(), number, wanted.getValue())
            + (first > wanted.getValue()
                ? "Kafka has deleted it before it was applied; to go on without what is gone, run again with --skip %d:%d-%d"
                    .formatted(number, wanted.getValue(), first - 1)
                : "the partition was cut before it, so Kafka has lost records that were applied; ingest from a new topic"),
        failure);
  }

  /**
   * The offsets after the last records that hold none, such as the ends of transactions. Were they
   * not stored, their deletion would look like a loss.
   */
  List<Gap> passed() {
    List<Gap> gaps = new ArrayList<>();
    for (Partition partition : partitions) {
      long position = position(partition);
      if (partition.fetched.isEmpty() && position > partition.given) {
        gaps.add(new Gap(partition.name.partition(), partition.given, position - 1));
        partition.given = position;
      }
    }
    return gaps;
  }

  boolean hasReached(List<Long> offsets) {
    return IntStream.range(0, offsets.size())
        .allMatch(number -> position(partitions.get(number)) >= offsets.get(number));
  }

  @Override
  public void close() {
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }
}
