package io.isochron.feeds.ingest;

import io.isochron.feeds.ingest.TopicAdmin.Layout;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Looks in a topic for the deletes of changes of key, ever further from what has been applied. */
final class DeleteSearch implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(50);
  private static final long FIRST_REACH = 1000;

  /** A delete is sent before its create, but may go to a slower broker. */
  private static final Duration LATENESS = Duration.ofSeconds(3);

  private final TopicAdmin admin;
  private final Layout layout;
  private final Decoder decoder;
  private final Map<String, Line> found = new HashMap<>();
  private @Nullable TopicReader opened;

  DeleteSearch(TopicAdmin admin, Layout layout, Decoder decoder) {
    this.admin = admin;
    this.layout = layout;
    this.decoder = decoder;
  }

  /** Null if Kafka has none. Those of {@code wanted} that it passes are kept for the next calls. */
  @Nullable Line find(String id, Set<String> wanted, List<Long> around) {
    if (found.containsKey(id)) {
      return found.get(id);
    }
    found.keySet().retainAll(wanted);
    TopicReader reader = opened == null ? new TopicReader(admin, layout, _ -> 0) : opened;
    opened = reader;
    List<Long> earliest = reader.earliest();
    List<Long> latest = reader.latest();
    boolean isWhole = false;
    for (long reach = FIRST_REACH; !isWhole && !found.containsKey(id); reach *= 8) {
      List<Long> from = moved(around, -reach, earliest, latest);
      List<Long> to = moved(around, reach, earliest, latest);
      reader.seek(from, Collections.nCopies(from.size(), 0L), List.of());
      while (!reader.hasReached(to)) {
        read(reader, wanted);
      }
      isWhole = from.equals(earliest) && to.equals(latest);
    }
    long end = System.nanoTime() + LATENESS.toNanos();
    while (!found.containsKey(id) && System.nanoTime() - end < 0) {
      read(reader, wanted);
    }
    return found.get(id);
  }

  private static List<Long> moved(List<Long> offsets, long by, List<Long> least, List<Long> most) {
    return IntStream.range(0, offsets.size())
        .mapToObj(it -> Math.max(least.get(it), Math.min(most.get(it), offsets.get(it) + by)))
        .toList();
  }

  private void read(TopicReader reader, Set<String> wanted) {
    for (ConsumerRecord<byte[], byte[]> record : reader.poll(POLL)) {
      if (record.headers().lastHeader(DebeziumDecoder.NEW_KEY) != null) {
        for (Line line : decoder.decodeAll(List.of(record), List.of()).lines()) {
          // A restarted Debezium sends events again, and only the first delete found the row.
          if (line.keyChange() instanceof KeyChange.From from && wanted.contains(from.id())) {
            found.putIfAbsent(from.id(), line);
          }
        }
      }
    }
  }

  @Override
  public void close() {
    if (opened != null) {
      opened.close();
    }
  }
}
