package io.isochron.core.disk;

import io.isochron.core.error.IsochronException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets a process have any number of files open, on at most half the descriptors that it may use.
 * Those least recently used are shut, by the clock algorithm. Thread-safe.
 *
 * <p>A file is found again by its name, so names are changed here. A file that loses its name keeps
 * its descriptor until it is closed.
 */
final class Descriptors {
  static final Descriptors OF_PROCESS = new Descriptors();

  /** Asking for the limit loads many classes, which a short command is spared. */
  private static final int ALWAYS_ALLOWED = 32;

  private static final int STRIPES = 1024;

  private static final class Share {
    static final long SIZE = DescriptorLimit.sixteenths(8, Integer.MAX_VALUE);
  }

  /** A name's stripe is held while the name, or its list in {@link #byName}, changes. */
  private final List<ReentrantLock> stripes =
      Stream.generate(ReentrantLock::new).limit(STRIPES).toList();

  private final Map<Path, List<Descriptor>> byName = new ConcurrentHashMap<>();

  /** Those with an open channel, in the order that the clock's hand meets them. Its own lock. */
  private final SequencedSet<Descriptor> clock = new LinkedHashSet<>();

  private Descriptors() {}

  Descriptor open(Path name, OpenOption mode) throws IOException {
    try (var _ = lock(name, name)) {
      Descriptor file = new Descriptor(this, name, mode);
      byName.computeIfAbsent(name, _ -> new ArrayList<>(1)).add(file);
      opened(file);
      return file;
    }
  }

  void close(Descriptor file) throws IOException {
    Path name;
    do {
      name = file.path();
      try (var _ = lock(name, name)) {
        byName.computeIfPresent(
            name, (_, files) -> files.remove(file) && files.isEmpty() ? null : files);
      }
    } while (!name.equals(file.path()));
    file.close();
  }

  void delete(Path name) throws IOException {
    try (var _ = lock(name, name)) {
      hold(name);
      byName.remove(name);
      Files.deleteIfExists(name);
    }
  }

  void rename(Path from, Path to) throws IOException {
    try (var _ = lock(from, to)) {
      hold(to);
      byName.remove(to);
      List<Descriptor> moving = hold(from);
      try {
        Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
        byName.remove(from);
        if (!moving.isEmpty()) {
          moving.forEach(file -> file.movedTo(to));
          byName.put(to, new ArrayList<>(moving));
        }
      } finally {
        moving.forEach(Descriptor::release);
      }
    }
  }

  /** Acquires the open files of a name, and returns them. */
  private List<Descriptor> hold(Path name) throws IOException {
    List<Descriptor> held = new ArrayList<>();
    for (Descriptor file : byName.getOrDefault(name, List.of())) {
      try {
        file.acquire();
        held.add(file);
      } catch (NoSuchFileException | IsochronException _) {
        // Another program took the file away. Whoever reads it next is told so.
      }
    }
    return held;
  }

  /** Counts a channel, and shuts others to make room for it. */
  void opened(Descriptor file) {
    int turns;
    synchronized (clock) {
      clock.add(file);
      turns = 2 * clock.size();
    }
    for (Descriptor next; turns-- > 0 && (next = advanceIfCrowded()) != null; ) {
      if (!next.takeUse()) {
        next.shutIfIdle(FileChannel::close);
      }
    }
  }

  private @Nullable Descriptor advanceIfCrowded() {
    synchronized (clock) {
      if (clock.size() <= ALWAYS_ALLOWED || clock.size() <= Share.SIZE) {
        return null;
      }
      Descriptor next = clock.getFirst();
      clock.addLast(next);
      return next;
    }
  }

  void shut(Descriptor file) {
    synchronized (clock) {
      clock.remove(file);
    }
  }

  private interface Held extends AutoCloseable {
    @Override
    void close();
  }

  private Held lock(Path one, Path other) {
    int a = Math.floorMod(one.hashCode(), STRIPES);
    int b = Math.floorMod(other.hashCode(), STRIPES);
    ReentrantLock first = stripes.get(Math.min(a, b));
    ReentrantLock second = stripes.get(Math.max(a, b));
    first.lock();
    second.lock();
    return () -> {
      second.unlock();
      first.unlock();
    };
  }
}
