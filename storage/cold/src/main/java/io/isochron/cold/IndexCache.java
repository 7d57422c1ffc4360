package io.isochron.cold;

import io.isochron.catalog.state.ColdFile;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.run.MemoryBudget.Need;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The indexes of the files that were read last. Thread-safe. A name never gets other bytes. */
final class IndexCache {
  private final Hold memory;
  private final SequencedMap<String, FileIndex> entries = new LinkedHashMap<>(16, 0.75f, true);
  private long bytes;

  /** It keeps what that memory can spare. */
  IndexCache(Hold memory) {
    this.memory = memory;
  }

  FileIndex get(ColdFile file, Extents extents) {
    FileIndex index;
    synchronized (this) {
      index = entries.get(file.name());
    }
    if (index == null) {
      index = FileIndex.decode(extents.read(file.index(), 0));
      add(file.name(), index);
    }
    return index;
  }

  private synchronized void add(String name, FileIndex index) {
    if (entries.put(name, index) == null) {
      bytes += index.heapBytes();
    }
    while (!memory.trySet(bytes, Need.SPARE)) {
      bytes -= entries.pollFirstEntry().getValue().heapBytes();
    }
  }
}
