package io.isochron.loader.watch;

import io.isochron.core.error.SqlState;
import io.isochron.loader.input.Folder;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A file, or a folder of files, that is to become one delta. */
record Delivery(Path path) {
  static final Comparator<Delivery> BY_NAME = Comparator.comparing(Delivery::name, Inbox.ORDER);

  private static final String MARKER = ".done";

  /** PAR1. */
  private static final int PARQUET_MAGIC = 0x50415231;

  String name() {
    return String.valueOf(path.getFileName());
  }

  /** Whether it is no delivery, though it lies in the watched folder. */
  boolean isIgnored() {
    return name().startsWith(".")
        || name().startsWith("_")
        || Folder.isUnfinished(name())
        || isMarker();
  }

  private boolean isMarker() {
    return name().endsWith(MARKER) && path.toFile().isFile() && path.toFile().length() == 0;
  }

  /** What it speaks of, if it is a marker. */
  Optional<Delivery> marked() {
    return isMarker() && !name().startsWith(".") && !hasBadName()
        ? Optional.of(
            new Delivery(
                path.resolveSibling(name().substring(0, name().length() - MARKER.length()))))
        : Optional.empty();
  }

  boolean hasBadName() {
    return name().indexOf('\uFFFD') >= 0;
  }

  /** What to load: itself, or nothing if it is the folder of a job that had no rows. */
  List<Path> files() {
    if (hasBadName()) {
      throw SqlState.INVALID_UTF8.error("the name " + path + " is not in UTF-8; give it another");
    }
    if (!Files.isDirectory(path) && !Files.isRegularFile(path)) {
      throw SqlState.NOT_SUPPORTED.error(
          path + " is no regular file; deliver a file or a folder, and make any link absolute");
    }
    String[] names = path.toFile().list();
    return names != null && Stream.of(names).allMatch(it -> it.matches("\\.?_SUCCESS(?:\\.crc)?"))
        ? List.of()
        : List.of(path);
  }

  /** The file itself, or what a folder holds at any depth. */
  private List<Path> parts() {
    if (!Files.isDirectory(path)) {
      return List.of(path);
    }
    try (Stream<Path> entries = Files.walk(path.resolve("."))) {
      return entries.skip(1).sorted().toList();
    } catch (IOException | UncheckedIOException unreadable) {
      return List.of(path); // Loading it says what is wrong.
    }
  }

  /** Differs once anything has been written to it. Moving it to another folder changes nothing. */
  String stamp() {
    StringBuilder stamp = new StringBuilder();
    for (Path file : parts()) {
      stamp.append(file.getFileName());
      try {
        BasicFileAttributes seen = Files.readAttributes(file, BasicFileAttributes.class);
        stamp.append(" " + seen.size() + " " + seen.lastModifiedTime() + "/");
      } catch (IOException e) {
        stamp.append(" is unreadable/");
      }
    }
    return stamp.append("end").toString();
  }

  Path marker() {
    return path.resolveSibling(name() + MARKER);
  }

  /** A marker that is older than a write was made for something else. */
  boolean isMarked() {
    File marker = marker().toFile();
    return new Delivery(marker()).isMarker()
        && Stream.concat(Stream.of(path), parts().stream())
            .allMatch(it -> it.toFile().lastModified() <= marker.lastModified());
  }

  /**
   * Only Parquet has an end that no shorter file has. Text can stop after any row, and gzip and
   * Zstandard after any member.
   */
  boolean provesItsEnd() throws IOException {
    if (!Files.isRegularFile(path) || !Files.isReadable(path)) {
      return false;
    }
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      if (file.length() <= 3 * Integer.BYTES || file.readInt() != PARQUET_MAGIC) {
        return false;
      }
      file.seek(file.length() - Integer.BYTES);
      return file.readInt() == PARQUET_MAGIC;
    }
  }
}
