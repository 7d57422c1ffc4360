package io.isochron.engine.server;

import io.isochron.core.bytes.Format;
import io.isochron.core.disk.Disk;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How far this node may have written each copy in its server. Anything later is another's, whose
 * write reached a server that had just been set back to a token of both. Each generation may have
 * one writer at a time.
 */
final class WrittenDeltas {
  /** The name of an empty file, with a generation and a delta. */
  private static final Pattern NAME = Pattern.compile("written\\.(\\w+)\\.(\\d{1,18})");

  private final Disk disk;
  private final Map<Generation, Long> deltas = new ConcurrentHashMap<>();
  private final Map<Generation, String> files = new ConcurrentHashMap<>();
  private final SharedStep syncs = new SharedStep();

  WrittenDeltas(Disk disk) {
    this.disk = disk;
    Claims claims = new Claims(disk);
    for (String file : disk.list()) {
      Matcher name = NAME.matcher(file);
      Generation generation = name.matches() ? Generation.parse(name.group(1)).orElse(null) : null;
      if (generation != null && generation.equals(claims.of(generation.copy()))) {
        deltas.merge(generation, Long.parseLong(name.group(2)), Math::max);
        files.put(generation, file);
      } else if (generation != null) {
        disk.delete(file);
      }
    }
  }

  /** A copy of which nothing is noted counts as the node's own up to where it is first found. */
  boolean reach(Generation generation, long found) {
    return found <= deltas.computeIfAbsent(generation, _ -> found);
  }

  /** Notes a write that is about to be sent, and returns the delta that was noted before. */
  long raise(Generation generation, long delta) {
    long before = deltas.getOrDefault(generation, 0L);
    set(generation, Math.max(before, delta));
    return before;
  }

  /** At version 3 no file is begun, since the earlier release would write without renaming it. */
  void set(Generation generation, long delta) {
    String old = files.get(generation);
    String next = "written." + generation + "." + delta;
    if (old != null || Format.written() >= 4) {
      if (old == null) {
        try (Disk.Output file = disk.create(next)) {
          file.sync();
        }
      } else if (!old.equals(next)) {
        disk.rename(old, next);
      }
      files.put(generation, next);
      var _ = syncs.ask(this::sync).getAsBoolean();
    }
    deltas.put(generation, delta);
  }

  private boolean sync() {
    disk.sync();
    return true;
  }

  void forget(Generation generation) {
    deltas.remove(generation);
    String file = files.remove(generation);
    if (file != null) {
      disk.delete(file);
    }
  }
}
