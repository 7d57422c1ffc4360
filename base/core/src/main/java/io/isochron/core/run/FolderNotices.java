package io.isochron.core.run;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * What this machine does to a folder's entries, from Linux's inotify. Java's {@code WatchService}
 * cannot tell a rename from a creation. One thread at a time.
 */
public final class FolderNotices implements AutoCloseable {
  public sealed interface Notice {}

  public record RenamedIn(String name) implements Notice {}

  /** It was created, written, deleted or renamed away. */
  public record Changed(String name) implements Notice {}

  /** Some notices are lost. */
  public record Overflow() implements Notice {}

  private static final int IN_MODIFY = 0x2;
  private static final int IN_MOVED_FROM = 0x40;
  private static final int IN_MOVED_TO = 0x80;
  private static final int IN_CREATE = 0x100;
  private static final int IN_DELETE = 0x200;
  private static final int IN_Q_OVERFLOW = 0x4000;
  private static final int IN_EXCL_UNLINK = 0x4000000;
  private static final int IN_NONBLOCK_CLOEXEC = 0x80800;

  // Where the fields of an inotify_event begin.
  private static final int MASK = 4;
  private static final int NAME_LENGTH = 12;
  private static final int NAME = 16;

  private final int descriptor;
  private final MethodHandle read =
      Linux.function("read", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG));
  private final MemorySegment buffer = Arena.ofAuto().allocate(1 << 16, Long.BYTES);

  private FolderNotices(int descriptor) {
    this.descriptor = descriptor;
  }

  /** Nothing on another system, or if Linux refuses, as when the user has too many listeners. */
  public static Optional<FolderNotices> of(Path folder) {
    int descriptor =
        Linux.IS_RUNNING
            ? (int) Linux.invoke(Linux.function("inotify_init1", JAVA_INT), IN_NONBLOCK_CLOEXEC)
            : -1;
    if (descriptor < 0) {
      return Optional.empty();
    }
    MethodHandle addWatch = Linux.function("inotify_add_watch", JAVA_INT, ADDRESS, JAVA_INT);
    int kinds = IN_MODIFY | IN_MOVED_FROM | IN_MOVED_TO | IN_CREATE | IN_DELETE | IN_EXCL_UNLINK;
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment path = arena.allocateFrom(folder.toAbsolutePath().toString());
      if ((int) Linux.invoke(addWatch, descriptor, path, kinds) >= 0) {
        return Optional.of(new FolderNotices(descriptor));
      }
    }
    Linux.close(descriptor);
    return Optional.empty();
  }

  /** All that has happened since the last call, in order. It does not wait. */
  public List<Notice> take() {
    List<Notice> notices = new ArrayList<>();
    long end;
    do {
      end = (long) Linux.invoke(read, descriptor, buffer, buffer.byteSize());
      for (long at = 0; at < end; at += NAME + field(at, NAME_LENGTH)) {
        if ((field(at, MASK) & IN_Q_OVERFLOW) != 0) {
          notices.add(new Overflow());
        } else if (field(at, NAME_LENGTH) > 0) {
          String name = buffer.getString(at + NAME);
          notices.add(
              (field(at, MASK) & IN_MOVED_TO) != 0 ? new RenamedIn(name) : new Changed(name));
        }
      }
    } while (end > buffer.byteSize() / 2); // Else it had room for all that there was.
    return notices;
  }

  private int field(long event, int offset) {
    return buffer.get(JAVA_INT_UNALIGNED, event + offset);
  }

  @Override
  public void close() {
    Linux.close(descriptor);
  }
}
