package io.isochron.feeds.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.bytes.Hash;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The keys that one transaction of the source has created or deleted in one partition. */
final class SourceTransaction {
  private static final int BYTES_A_KEY = 600;
  private static final int BYTES_A_FORGOTTEN_KEY = 64;

  private record Entry(KeyUse use, long lsn, long bytes) {}

  private final long id;
  private final long mostBytes;
  private final SequencedMap<String, Entry> uses = new LinkedHashMap<>();

  /** The hashes of the forgotten keys that may have two rows. */
  private final Set<Long> forgotten = new HashSet<>();

  private long bytes;

  SourceTransaction(long id, long mostBytes) {
    this.id = id;
    this.mostBytes = mostBytes;
  }

  long id() {
    return id;
  }

  /** An event that is applied a second time begins its key's use anew. */
  @Nullable KeyUse remove(RowEvent event) {
    Entry entry = uses.remove(event.key());
    if (entry == null) {
      return null;
    }
    bytes -= entry.bytes;
    return entry.lsn < event.lsn() ? entry.use : null;
  }

  void put(Line line, RowEvent event, KeyUse use) {
    Entry entry = new Entry(use, event.lsn(), BYTES_A_KEY + line.csv().length);
    uses.put(event.key(), entry);
    bytes += entry.bytes;
    while (bytes > mostBytes) {
      var oldest = uses.pollFirstEntry();
      bytes -= oldest.getValue().bytes;
      if (oldest.getValue().use.mayHaveTwoRows() && !isFull()) {
        forgotten.add(hash(oldest.getKey()));
      }
    }
  }

  /** Whether a key may have a row that its use does not show. */
  boolean mayHaveForgotten(RowEvent event) {
    return !forgotten.isEmpty() && (isFull() || forgotten.contains(hash(event.key())));
  }

  private boolean isFull() {
    return (long) forgotten.size() * BYTES_A_FORGOTTEN_KEY > mostBytes;
  }

  private static long hash(String key) {
    return Hash.of(key.getBytes(UTF_8));
  }
}
