package io.isochron.core.run;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Memory that one process writes, and that others of the same user on its machine may map. Only the
 * pages in use take room. Thread-safe.
 */
public final class MemoryFile implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MemoryFile.class);
  private static final Cleaner CLEANER = Cleaner.create();

  /**
   * With {@code isochron.sharingNodes=a,b/c,d}, the nodes a and b seem to share one machine, c and
   * d another, and all others to be alone. That is only slower. Set it to test on one machine what
   * a cluster of many does; see journal/votes-with-lookups.md.
   */
  private static final Optional<String> MACHINE =
      machineAmong(System.getProperty("isochron.sharingNodes"));

  /** An open file of a process. Its random id tells it from any file on another machine. */
  public record Name(long process, int descriptor, UUID id) {
    private Path path() {
      return Path.of("/proc", String.valueOf(process), "fd", String.valueOf(descriptor));
    }

    /** Whether its writer has it open on this machine, as a process that this one may look at. */
    public boolean isHere() {
      try {
        return MACHINE.isPresent()
            && Files.readSymbolicLink(path()).toString().contains(MACHINE.get() + id);
      } catch (IOException e) {
        return false;
      }
    }

    /** All of it, for reading; empty unless it {@link #isHere}. */
    public Optional<MemorySegment> map(Arena arena) {
      if (!isHere()) {
        return Optional.empty();
      }
      try (FileChannel file = FileChannel.open(path(), READ)) {
        // The descriptor may have been closed and used again before it was opened here.
        return isHere()
            ? Optional.of(file.map(MapMode.READ_ONLY, 0, file.size(), arena))
            : Optional.empty();
      } catch (IOException e) {
        LOG.debug("{} cannot be read from here: {}", this, e.toString());
        return Optional.empty();
      }
    }
  }

  private final Name name;
  private final MemorySegment memory;
  private final Cleaner.Cleanable descriptor;

  private MemoryFile(Name name, MemorySegment memory) {
    this.name = name;
    this.memory = memory;
    descriptor = CLEANER.register(this, () -> Linux.close(name.descriptor));
  }

  /** What begins the names of its files; empty for a node that is alone. */
  private static Optional<String> machineAmong(@Nullable String machines) {
    if (machines == null) {
      return Optional.of("isochron-");
    }
    String self = System.getProperty("isochron.node", "");
    return Stream.of(machines.split("/", -1))
        .filter(nodes -> Stream.of(nodes.split(",", -1)).anyMatch(it -> self.startsWith(it + "@")))
        .findFirst()
        .map(nodes -> "isochron-" + nodes.split(",", -1)[0] + "-");
  }

  /** Zeroed memory; empty where the system has none to share. */
  public static Optional<MemoryFile> create(long bytes) {
    UUID id = UUID.randomUUID();
    int descriptor =
        Linux.IS_RUNNING && MACHINE.isPresent() ? Linux.createMemoryFile(MACHINE.get() + id) : -1;
    if (descriptor < 0) {
      return Optional.empty();
    }
    try (FileChannel file = FileChannel.open(Path.of("/proc/self/fd/" + descriptor), READ, WRITE)) {
      Name name = new Name(ProcessHandle.current().pid(), descriptor, id);
      return Optional.of(
          new MemoryFile(name, file.map(MapMode.READ_WRITE, 0, bytes, Arena.ofAuto())));
    } catch (IOException e) {
      LOG.debug("No memory can be shared: {}", e.toString());
      Linux.close(descriptor);
      return Optional.empty();
    }
  }

  public Name name() {
    return name;
  }

  public MemorySegment memory() {
    return memory;
  }

  /** Some whole pages, made ready now, and given back to the system as the arena closes. */
  public MemorySegment commit(long offset, long bytes, Arena arena) {
    MemorySegment pages = memory.asSlice(offset, bytes);
    Linux.populate(pages);
    return pages.reinterpret(arena, _ -> Linux.discardShared(pages));
  }

  /** Ends its name. The memory stays for as long as anyone has it mapped. */
  @Override
  public void close() {
    descriptor.clean();
  }
}
