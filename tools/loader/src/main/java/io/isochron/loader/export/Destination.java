package io.isochron.loader.export;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.isochron.core.disk.LocalDisk;
import java.io.Closeable;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;

/** Where an export goes. */
public sealed interface Destination extends Closeable {
  OutputStream out();

  /** Whether the name stands for this process's standard output, by whatever path. */
  static boolean isStandardOutput(Path file) {
    return file.toString().equals("-") || isSame(file, "/dev/stdout");
  }

  private static boolean isSame(Path file, String device) {
    try {
      return Files.exists(file) && Files.isSameFile(file, Path.of(device));
    } catch (IOException absent) {
      return false;
    }
  }

  static Destination open(Path file) throws IOException {
    if (isStandardOutput(file)) {
      return new Stream(new FileOutputStream(FileDescriptor.out), false);
    }
    if (isSame(file, "/dev/stderr")) {
      return new Stream(new FileOutputStream(FileDescriptor.err), false);
    }
    if (Files.notExists(file)) {
      Path target = file;
      while (Files.isSymbolicLink(target)) {
        target = target.resolveSibling(Files.readSymbolicLink(target));
      }
      return Replacement.of(target);
    }
    // This also refuses a loop of links, which isDescriptor would follow for ever.
    boolean regular = Files.readAttributes(file, BasicFileAttributes.class).isRegularFile();
    return isDescriptor(file) || !regular
        ? new Stream(Files.newOutputStream(file, APPEND), true)
        : Replacement.of(file.toRealPath());
  }

  /**
   * Whether an existing name leads through one like {@code /dev/fd/5}, which must be for writing.
   */
  private static boolean isDescriptor(Path file) throws IOException {
    for (Path at = file.toAbsolutePath(); at.getParent() != null; ) {
      Path folder = at.getParent().toRealPath();
      if (folder.toString().matches("/dev/fd|/proc/.*/fd")) {
        if (!Files.getPosixFilePermissions(at, LinkOption.NOFOLLOW_LINKS)
            .contains(PosixFilePermission.OWNER_WRITE)) {
          throw new AccessDeniedException(file.toString());
        }
        return true;
      }
      if (!Files.isSymbolicLink(at)) {
        break;
      }
      at = folder.resolve(Files.readSymbolicLink(at));
    }
    return false;
  }

  /** A pipe, a device or what the caller has opened. Nothing that went there can be taken back. */
  record Stream(OutputStream out, boolean owned) implements Destination {
    @Override
    public void close() throws IOException {
      if (owned) {
        out.close();
      }
    }
  }

  /** A regular file, which is written under another name until it is whole. */
  record Replacement(Path file, Path partial, FileChannel channel) implements Destination {
    private static Replacement of(Path file) throws IOException {
      Path partial = file.resolveSibling(".isochron-export-" + UUID.randomUUID());
      partial.toFile().deleteOnExit();
      Replacement made =
          new Replacement(file, partial, FileChannel.open(partial, CREATE_NEW, WRITE));
      try {
        if (Files.exists(file)) {
          inherit(Files.readAttributes(file, PosixFileAttributes.class), partial);
        }
      } catch (IOException e) {
        made.close();
        throw e;
      }
      return made;
    }

    /** Only root may give a file away, and others only to a group of their own. */
    private static void inherit(PosixFileAttributes old, Path partial) throws IOException {
      PosixFileAttributeView view =
          Files.getFileAttributeView(partial, PosixFileAttributeView.class);
      Set<PosixFilePermission> permissions = new HashSet<>(old.permissions());
      try {
        view.setGroup(old.group());
        view.setOwner(old.owner());
      } catch (FileSystemException notAllowed) {
        if (!view.readAttributes().group().equals(old.group())) {
          // What the old group could do must not pass to another.
          permissions.removeAll(PosixFilePermissions.fromString("---rwx---"));
        }
      }
      view.setPermissions(permissions);
    }

    @Override
    public OutputStream out() {
      return Channels.newOutputStream(channel);
    }

    void empty() throws IOException {
      channel.truncate(0);
    }

    /** Gives the file its name, for good. */
    void complete() throws IOException {
      channel.force(true);
      Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
      try {
        LocalDisk.syncFolder(requireNonNull(file.toAbsolutePath().getParent()));
      } catch (AccessDeniedException dropBox) {
        // A folder that cannot be read cannot be synced. Journals store the rename with the file.
        channel.force(true);
      }
    }

    @Override
    public void close() throws IOException {
      try (channel) {
        Files.deleteIfExists(partial);
      }
    }
  }
}
