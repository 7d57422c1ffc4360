package io.isochron.cold;

import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.run.MemoryBudget.Need;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** The indexes and listings that were read last. Thread-safe. A name never gets other bytes. */
final class IndexCache {
  private record Entry(Object index, long heapBytes) {}

  private final Hold memory;
  private final SequencedMap<String, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
  private long bytes;

  /** It keeps what that memory can spare. */
  IndexCache(Hold memory) {
    this.memory = memory;
  }

  /** What was read under a name, which is read now unless it is here. */
  <T> T get(String name, Class<T> type, Supplier<T> read, ToLongFunction<T> heapBytes) {
    Entry entry;
    synchronized (this) {
      entry = entries.get(name);
    }
    if (entry != null) {
      return type.cast(entry.index);
    }
    T index = read.get();
    add(name, new Entry(index, heapBytes.applyAsLong(index)));
    return index;
  }

  synchronized boolean isEmpty() {
    return entries.isEmpty();
  }

  /** Drops what was read under other names. Reads do not wait while the names are tested. */
  void keepOnly(Predicate<String> wanted) {
    List<String> names;
    synchronized (this) {
      names = List.copyOf(entries.keySet());
    }
    names.stream().filter(wanted.negate()).forEach(this::remove);
  }

  private synchronized void remove(String name) {
    Entry entry = entries.remove(name);
    if (entry != null) {
      bytes -= entry.heapBytes;
      memory.set(bytes);
    }
  }

  private synchronized void add(String name, Entry entry) {
    if (entries.put(name, entry) == null) {
      bytes += entry.heapBytes;
    }
    while (!memory.trySet(bytes, Need.SPARE)) {
      bytes -= entries.pollFirstEntry().getValue().heapBytes();
    }
  }
}
