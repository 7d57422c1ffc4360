package io.isochron.config;

import static java.util.Objects.requireNonNull;

import io.isochron.core.disk.LocalDisk;
import io.isochron.core.disk.OwnerOnly;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.stream.Stream;

/** Small text files that only their owner may read. */
public final class TextFiles {
  private TextFiles() {}

  public static String read(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw failure("read", file, e);
    }
  }

  /** Replaces a file atomically and durably, with mode 0600, creating its folder if need be. */
  public static void write(Path file, String text) {
    Path folder = requireNonNull(file.toAbsolutePath().getParent());
    try {
      OwnerOnly.createFolder(folder);
      Path temporary = Files.createTempFile(folder, ".", ".new"); // Which has that mode.
      Files.writeString(temporary, text, StandardOpenOption.SYNC, StandardOpenOption.WRITE);
      Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
      LocalDisk.syncFolder(folder);
    } catch (IOException e) {
      throw failure("write", file, e);
    }
  }

  public static void createFolder(Path folder) {
    try {
      OwnerOnly.createFolder(folder);
    } catch (IOException e) {
      throw failure("create", folder, e);
    }
  }

  /** Closes a folder to other users, if it exists. */
  public static void restrict(Path folder) {
    try {
      if (Files.isDirectory(folder)) {
        OwnerOnly.restrict(folder);
      }
    } catch (IOException e) {
      throw failure("protect", folder, e);
    }
  }

  public static void delete(Path file) {
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      throw failure("delete", file, e);
    }
  }

  /** Deletes a folder with all that is in it, if it exists. It follows no link. */
  public static void deleteTree(Path folder) {
    if (Files.exists(folder)) {
      try (Stream<Path> tree = Files.walk(folder)) {
        tree.sorted(Comparator.reverseOrder()).forEach(TextFiles::delete);
      } catch (IOException e) {
        throw failure("delete", folder, e);
      }
    }
  }

  /** Empties a folder, if there is one. It stays, since it may be a link or a mount point. */
  public static void deleteContents(Path folder) {
    if (Files.exists(folder)) {
      try (Stream<Path> entries = Files.list(folder)) {
        entries.filter(it -> !it.endsWith("lost+found")).forEach(TextFiles::deleteTree);
      } catch (IOException e) {
        throw failure("empty", folder, e);
      }
    }
  }

  /** What to tell the user about a file that could not be used. */
  public static IsochronException failure(String verb, Path file, Exception cause) {
    String reason =
        switch (cause) {
          case NoSuchFileException _ -> "there is no such file";
          case AccessDeniedException _ -> "permission is denied";
          default -> cause.toString();
        };
    return SqlState.IO_ERROR.error("cannot %s %s: %s".formatted(verb, file, reason), cause);
  }
}
