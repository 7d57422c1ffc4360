package io.isochron.catalog.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.isochron.core.run.BootFolder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Memory that outlives a member's process, but not its machine's boot: a locked file of a file
 * system in memory. Where there is none to be had it ends with the process, and starts as zeros.
 */
final class BootPage implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BootPage.class);
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");
  private static final String KIND = "isochron run memory 1";

  private final MemorySegment memory;
  private final @Nullable FileChannel file;

  private BootPage(MemorySegment memory, @Nullable FileChannel file) {
    this.memory = memory;
    this.file = file;
  }

  static BootPage open(MemberSettings settings, int bytes) {
    if (settings.bootMemory() != null) {
      try {
        return open(BootFolder.in(settings.bootMemory()), settings, bytes);
      } catch (IOException | OverlappingFileLockException e) {
        LOG.info(
            "{} keeps nothing in {}, so its next start needs more of the others: {}",
            settings.name(),
            settings.bootMemory(),
            e.toString());
      }
    }
    return new BootPage(Arena.ofAuto().allocate(bytes, Long.BYTES), null);
  }

  /** The file has the memory, and then lines that say whose it is. */
  private static BootPage open(Path folder, MemberSettings settings, int bytes) throws IOException {
    String member = settings.name() + " " + settings.listed().get(settings.name());
    String boot = Files.readString(BOOT_ID).strip();
    byte[] label =
        String.join("\n", KIND, boot, member, settings.folder().toAbsolutePath().toString())
            .getBytes(UTF_8);
    Path path = folder.resolve(UUID.nameUUIDFromBytes(label).toString());
    FileChannel file = FileChannel.open(path, CREATE, READ, WRITE);
    try {
      if (file.tryLock() == null) {
        throw new IOException("another process holds " + path);
      }
      // Written through the channel, since a mapping would crash if the memory were full.
      ByteBuffer fresh = ByteBuffer.allocate(bytes + label.length).put(bytes, label);
      if (file.size() != fresh.capacity() && file.truncate(0).write(fresh) < fresh.capacity()) {
        throw new IOException("it is full");
      }
      sweep(folder, path, bytes);
      return new BootPage(file.map(FileChannel.MapMode.READ_WRITE, 0, bytes, Arena.ofAuto()), file);
    } catch (IOException | OverlappingFileLockException e) {
      file.close();
      throw e;
    }
  }

  /** Deletes the pages of members that have ended, and whose node's folder is gone. */
  private static void sweep(Path folder, Path own, int bytes) throws IOException {
    try (Stream<Path> pages = Files.list(folder)) {
      for (Path page : pages.filter(it -> !it.equals(own) && Files.isRegularFile(it)).toList()) {
        try {
          byte[] all = Files.readAllBytes(page);
          String[] label =
              new String(Arrays.copyOfRange(all, Math.min(bytes, all.length), all.length), UTF_8)
                  .split("\n", 4);
          if (label.length == 4 && Files.notExists(Path.of(label[3]).resolveSibling(""))) {
            deleteUnlessHeld(page);
          }
        } catch (IOException | OverlappingFileLockException e) {
          LOG.debug("{} is left as it is: {}", page, e.toString());
        }
      }
    }
  }

  private static void deleteUnlessHeld(Path page) throws IOException {
    try (FileChannel file = FileChannel.open(page, WRITE)) {
      if (file.tryLock() != null) {
        Files.delete(page);
      }
    }
  }

  MemorySegment memory() {
    return memory;
  }

  /** Lets another run have it. */
  @Override
  public void close() {
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
