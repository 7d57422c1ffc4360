package io.isochron.feeds.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.bytes.Bytes;
import io.isochron.core.bytes.Hash;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * Marks the events that Debezium sends again when it restarts from the last offsets that it stored.
 * An event is a repeat only if the same one has been seen. Its place in the log would not do: the
 * repeat may go to another partition, and another server's log may begin lower.
 */
final class Repeats {
  /** The header of an event to pass over. */
  static final String REPEAT = "isochron.repeat";

  /** That of one which may be a repeat or a like row, for a table with no key. */
  static final String MAY_REPEAT = "isochron.may.repeat";

  /** That of the first row of a snapshot that follows other events, for a table with no key. */
  static final String ANOTHER_SNAPSHOT = "isochron.another.snapshot";

  private static final String RUN_ID = "__debezium.context.runId";

  /** Without that header, an event after such a pause may be of another run of the connector. */
  private static final long RESTART_MILLIS = 1000;

  /** These take an eighth of the heap. */
  private static final int MOST_EVENTS =
      (int) Math.min(1 << 24, Runtime.getRuntime().maxMemory() / 1200);

  /** The events that are alike in all but when they were made. One COPY can give several. */
  private static final class Copies {
    final long turn;
    final long lsn;
    final long millis;
    int rows;
    long madeNanos;
    int run;
    int inRun;
    boolean spansRuns;

    Copies(SourcePlace place, int run) {
      turn = place.turn();
      lsn = place.lsn();
      millis = place.millis();
      this.run = run;
    }
  }

  private record Applied(SourcePlace place, int run) {}

  private final boolean hasKey;
  private final int mostEvents;
  private final long deletedUntilMillis;
  private final SequencedMap<UUID, Copies> seen = new LinkedHashMap<>();
  private final Set<String> snapshots = new HashSet<>();

  /** By partition. Records with no key go to any, and count as partition -1. */
  private final Map<Integer, Applied> lastApplied = new HashMap<>();

  /** No event that there was no more room for is later, by the clock or in the log. */
  private @Nullable SourcePlace forgotten;

  /** That of the last event that added a row. */
  private String lastNewPlace = "";

  /** Counts the connector's runs from 1. */
  private int run;

  private long runId;
  private long lastMadeMillis;

  /** A run may begin among rows that were logged together, and does not say at which. */
  private String firstPlaceOfRun = "";

  private boolean runHasNewRow;

  /** Events that were committed up to {@code deletedUntilMillis} may be gone from Kafka. */
  Repeats(boolean hasKey, long deletedUntilMillis) {
    this(hasKey, deletedUntilMillis, MOST_EVENTS);
  }

  Repeats(boolean hasKey, long deletedUntilMillis, int mostEvents) {
    this.hasKey = hasKey;
    this.deletedUntilMillis = deletedUntilMillis;
    this.mostEvents = mostEvents;
  }

  void mark(SentEvent event) {
    ConsumerRecord<byte[], byte[]> record = event.record();
    Envelope envelope = event.envelope();
    SourcePlace place = event.place();
    if (envelope == null || place == null) {
      if (envelope == null && DebeziumDecoder.mayStandForDelete(record)) {
        lastApplied.remove(record.partition());
      }
      return;
    }
    boolean isFirst = run == 0;
    boolean beginsRun = followRuns(record, envelope, place);
    String header;
    if (envelope.op.equals("r")) {
      header =
          !hasKey && snapshots.add(runId + " " + place.lsn()) && !isFirst ? ANOTHER_SNAPSHOT : null;
    } else {
      header =
          hasKey ? ofKeyed(record, envelope, place) : ofKeyless(record, envelope, place, beginsRun);
    }
    if (header != null) {
      record.headers().add(header, Bytes.EMPTY);
    }
  }

  /** Returns whether the event begins one. */
  private boolean followRuns(ConsumerRecord<?, ?> record, Envelope envelope, SourcePlace place) {
    Header header = record.headers().lastHeader(RUN_ID);
    long id = header == null || header.value() == null ? 0 : Hash.of(header.value());
    long made = envelope.madeMillis == 0 ? record.timestamp() : envelope.madeMillis;
    boolean begins = run == 0 || id != runId || id == 0 && made - lastMadeMillis > RESTART_MILLIS;
    if (begins) {
      run++;
      firstPlaceOfRun = place.name();
      runHasNewRow = false;
    }
    runId = id;
    lastMadeMillis = made;
    return begins;
  }

  /**
   * Once an event is applied out of turn, as one whose first copy is gone, the repeats after it
   * have to be applied too. They then bring each row up to date again.
   */
  private @Nullable String ofKeyed(
      ConsumerRecord<byte[], byte[]> record, Envelope envelope, SourcePlace place) {
    Copies copies = copiesOf(record, envelope, place);
    int partition = record.key() == null ? -1 : record.partition();
    Applied last = lastApplied.get(partition);
    boolean isRepeat;
    if (place.lsn() == 0) {
      isRepeat = !countsAsNew(copies, envelope) && last != null && last.run != run;
    } else {
      isRepeat =
          copies.rows > 0 && last != null && SourcePlace.LOG_ORDER.compare(place, last.place) <= 0;
      copies.rows = 1;
    }
    if (isRepeat) {
      return REPEAT;
    }
    lastApplied.put(partition, new Applied(place, run));
    return null;
  }

  private @Nullable String ofKeyless(
      ConsumerRecord<byte[], byte[]> record,
      Envelope envelope,
      SourcePlace place,
      boolean beginsRun) {
    boolean mayBeForgotten =
        place.millis() <= deletedUntilMillis
            || forgotten != null
                && place.millis() <= forgotten.millis()
                && SourcePlace.LOG_ORDER.compare(place, forgotten) < (place.lsn() == 0 ? 0 : 1);
    Copies copies = copiesOf(record, envelope, place);
    boolean isNew = countsAsNew(copies, envelope);
    // The run before may have ended amid these rows, and this one have gone on from there.
    boolean mayGoOn = beginsRun && place.name().equals(lastNewPlace);
    boolean isInDoubt =
        mayBeForgotten && isNew
            || copies.spansRuns
                && place.name().equals(firstPlaceOfRun)
                && (copies.rows > 1 || runHasNewRow || mayGoOn);
    lastNewPlace = isNew ? place.name() : lastNewPlace;
    runHasNewRow |= isNew;
    return isInDoubt ? MAY_REPEAT : isNew ? null : REPEAT;
  }

  /** Whether this run has now sent more such rows than any before it. */
  private boolean countsAsNew(Copies copies, Envelope envelope) {
    // Kafka's producer may send the very same record twice.
    if (envelope.madeNanos != 0 && envelope.madeNanos == copies.madeNanos) {
      return false;
    }
    copies.madeNanos = envelope.madeNanos;
    if (copies.run != run) {
      copies.run = run;
      copies.inRun = 0;
      copies.spansRuns = true;
    }
    copies.inRun++;
    boolean isNew = copies.inRun > copies.rows;
    copies.rows = Math.max(copies.rows, copies.inRun);
    return isNew;
  }

  private Copies copiesOf(
      ConsumerRecord<byte[], byte[]> record, Envelope envelope, SourcePlace place) {
    long row =
        hasKey && record.key() != null
            ? Hash.of(record.key())
            : Hash.of(envelope.beforeHash, envelope.afterHash, 0);
    UUID identity = UUID.nameUUIDFromBytes((place.name() + envelope.op + row).getBytes(UTF_8));
    Copies copies = seen.computeIfAbsent(identity, _ -> new Copies(place, run));
    if (seen.size() > mostEvents) {
      Copies oldest = seen.pollFirstEntry().getValue();
      SourcePlace last = new SourcePlace("", oldest.millis, oldest.turn, oldest.lsn, 0);
      forgotten = forgotten == null ? last : forgotten.orLater(last);
    }
    return copies;
  }
}
