package io.isochron.engine.server;

import io.isochron.core.bytes.Codec;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.FileKind;
import io.isochron.core.disk.SmallFile;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.engine.CopyId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which generation in the server is each copy's own, kept on the node's disk. So a node knows its
 * copies while the server is away, and one whose folder was emptied trusts nothing there.
 */
final class Claims {
  private static final Logger LOG = LoggerFactory.getLogger(Claims.class);
  private static final FileKind KIND = new FileKind("CLAM");

  /** An empty file named {@code COPY.disputed-TOKEN} keeps a generation that is not claimed. */
  private static final String DISPUTED = ".disputed-";

  private final Disk disk;
  private final Map<CopyId, Generation> byCopy = new ConcurrentSkipListMap<>();

  Claims(Disk disk) {
    this.disk = disk;
    // After a killed process, a claim may be visible and not yet durable.
    disk.sync();
    for (String name : disk.list()) {
      if (name.matches("(0|[1-9]\\d{0,8})-(0|[1-9]\\d{0,8})")) {
        String[] parts = name.split("-", -1);
        CopyId id = new CopyId(Integer.parseInt(parts[0]), Integer.parseInt(parts[1]));
        byCopy.put(id, read(id));
      } else if (name.endsWith(".new")) {
        disk.delete(name);
      }
    }
  }

  /** A damaged claim names a generation that no server has, so its copy is rebuilt. */
  private Generation read(CopyId id) {
    try {
      return new Generation(id, file(id).read().orElseThrow());
    } catch (IsochronException e) {
      if (e.state() != SqlState.DAMAGED) {
        throw e;
      }
      LOG.error("copy {} is disowned: {}", id, e.getMessage());
      return new Generation(id, 0);
    }
  }

  List<CopyId> copies() {
    return List.copyOf(byCopy.keySet());
  }

  @Nullable Generation of(CopyId id) {
    return byCopy.get(id);
  }

  void put(Generation generation) {
    file(generation.copy()).write(generation.token());
    byCopy.put(generation.copy(), generation);
  }

  /** Marks a copy's generation as disputed, and returns where all the copy's marks are. */
  List<String> dispute(CopyId id) {
    Generation claimed = of(id);
    if (claimed != null) {
      try (Disk.Output mark = disk.create(id + DISPUTED + claimed.token())) {
        mark.sync();
      }
      disk.sync();
    }
    return disputes(id).stream().map(disk::describe).toList();
  }

  /** Whether a generation is a copy's own, or disputed. */
  boolean keeps(Generation generation) {
    CopyId id = generation.copy();
    return generation.equals(of(id)) || disputes(id).contains(id + DISPUTED + generation.token());
  }

  private List<String> disputes(CopyId id) {
    return disk.list().stream().filter(name -> name.startsWith(id + DISPUTED)).toList();
  }

  void remove(CopyId id) {
    if (byCopy.containsKey(id)) {
      disputes(id).forEach(disk::delete);
      disk.delete(id.toString());
      disk.sync();
      byCopy.remove(id);
    }
  }

  private SmallFile<Long> file(CopyId id) {
    return new SmallFile<>(disk, id.toString(), KIND, Codec.of(Long.class));
  }
}
