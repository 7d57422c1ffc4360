package io.isochron.feeds.ingest;

import static java.util.Objects.requireNonNullElse;

import io.isochron.core.bytes.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Marks the records whose key may have had an earlier one that was never read. Kafka compacts a
 * record away only for a later one of its key. So after a gap, the first record of each key is in
 * doubt, up to where the partition then ended.
 */
final class Compaction {
  /** The header of such a record. */
  static final String IN_DOUBT = "isochron.in.doubt";

  /** A key that is not remembered stays in doubt. */
  private static final int MOST_KEYS = 1_000_000;

  private final List<Long> doubtedBefore;
  private final BooleanSupplier matters;
  private final Supplier<List<Long>> ends;
  private final Map<Integer, Set<UUID>> keysSinceGap = new HashMap<>();

  /** {@code matters} says whether a gap may be of compaction, and {@code ends} is asked if so. */
  Compaction(List<Long> doubtedBefore, BooleanSupplier matters, Supplier<List<Long>> ends) {
    this.doubtedBefore = new ArrayList<>(doubtedBefore);
    this.matters = matters;
    this.ends = ends;
  }

  /** For each partition, the offset at which the doubts end. */
  List<Long> doubtedBefore() {
    return List.copyOf(doubtedBefore);
  }

  List<ConsumerRecord<byte[], byte[]>> marked(List<ConsumerRecord<byte[], byte[]>> records) {
    sawGapsIn(
        records.stream().filter(Compaction::followsGap).map(ConsumerRecord::partition).toList());
    for (ConsumerRecord<byte[], byte[]> record : records) {
      if (record.offset() < doubtedBefore.get(record.partition())) {
        if (followsGap(record)) {
          keysSinceGap.remove(record.partition());
        }
        Set<UUID> keys = keysSinceGap.computeIfAbsent(record.partition(), _ -> new HashSet<>());
        UUID key = UUID.nameUUIDFromBytes(requireNonNullElse(record.key(), Bytes.EMPTY));
        if (!keys.contains(key)) {
          record.headers().add(IN_DOUBT, Bytes.EMPTY);
        }
        if (keys.size() < MOST_KEYS / doubtedBefore.size()) {
          keys.add(key);
        }
      }
    }
    return records;
  }

  void sawGapsIn(List<Integer> partitions) {
    if (!partitions.isEmpty() && matters.getAsBoolean()) {
      List<Long> now = ends.get();
      for (int partition : partitions) {
        doubtedBefore.set(partition, now.get(partition));
        keysSinceGap.remove(partition);
      }
    }
  }

  private static boolean followsGap(ConsumerRecord<?, ?> record) {
    return record.headers().lastHeader(TopicReader.AFTER_GAP) != null;
  }
}
