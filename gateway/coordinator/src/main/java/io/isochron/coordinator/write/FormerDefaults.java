package io.isochron.coordinator.write;

import io.isochron.catalog.state.PartStreams;
import io.isochron.catalog.state.Table;
import io.isochron.core.schema.Schema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The tables as they were before a write's definitions changed their defaults, since its earlier
 * streams keep those. Thread-safe.
 */
final class FormerDefaults {
  /** A table as it was for the write's own streams below one, and for others below a log entry. */
  private record Former(Table table, long ownStream, long entry) {}

  private final long write;
  private final List<Former> oldestFirst = new CopyOnWriteArrayList<>();

  FormerDefaults(long write) {
    this.write = write;
  }

  /** Notes what the definitions of a log entry have made of a table. */
  void note(Table before, Table after, long ownStream, long entry) {
    Map<Integer, Object> now = defaultsOf(after.schema());
    if (defaultsOf(before.schema()).entrySet().stream()
        .anyMatch(it -> !now.getOrDefault(it.getKey(), it.getValue()).equals(it.getValue()))) {
      oldestFirst.add(new Former(before, ownStream, entry));
    }
  }

  private static Map<Integer, Object> defaultsOf(Schema schema) {
    Map<Integer, Object> all = new HashMap<>(schema.defaults());
    schema
        .columns()
        .forEach(it -> all.putIfAbsent(it.id(), Optional.ofNullable(it.defaultValue())));
    return all;
  }

  /** A table with the defaults that it had for a stream, unless it has them still. */
  Optional<Table> of(int table, long stream) {
    long opened = PartStreams.openedAt(write, stream);
    return oldestFirst.stream()
        .filter(it -> it.table.id() == table && opened < (opened < 0 ? it.ownStream : it.entry))
        .map(Former::table)
        .findFirst();
  }
}
