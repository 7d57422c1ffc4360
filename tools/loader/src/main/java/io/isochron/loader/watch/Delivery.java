package io.isochron.loader.watch;

import io.isochron.config.TextFiles;
import io.isochron.core.error.SqlState;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A file, or a folder of files, that is to become one delta. */
record Delivery(Path path) {
  static final Comparator<Delivery> BY_NAME = Comparator.comparing(Delivery::name, Inbox.ORDER);

  /** The endings under which programs write a file before they rename it. */
  private static final Pattern UNFINISHED =
      Pattern.compile("(?is).*(?:\\.(?:tmp|temp|part|partial|filepart|crdownload|_copying_)|~)");

  private static final String MARKER = ".done";

  /** PAR1. */
  private static final int PARQUET_MAGIC = 0x50415231;

  String name() {
    return String.valueOf(path.getFileName());
  }

  /** Whether it is no delivery, though it lies in the watched folder. */
  boolean isIgnored() {
    return isHidden() || isUnfinished() || isMarker();
  }

  private boolean isMarker() {
    return name().endsWith(MARKER) && path.toFile().isFile() && path.toFile().length() == 0;
  }

  boolean hasBadName() {
    return name().indexOf('\uFFFD') >= 0;
  }

  /** As Hadoop and Spark name what is no data, such as _SUCCESS and .part-0.crc. */
  private boolean isHidden() {
    return name().startsWith(".") || name().startsWith("_");
  }

  private boolean isUnfinished() {
    return UNFINISHED.matcher(name()).matches();
  }

  /** The files to load, in the order of their names. */
  List<Path> files() {
    if (hasBadName()) {
      throw SqlState.INVALID_UTF8.error("the name " + path + " is not in UTF-8; give it another");
    }
    List<Path> files = parts();
    for (Path file : files) {
      if (new Delivery(file).isUnfinished()) {
        throw SqlState.BAD_COPY_FORMAT.error(
            file + " is named as an unfinished file or a spare copy; rename it, or remove it");
      }
      if (!Files.isRegularFile(file)) {
        throw SqlState.NOT_SUPPORTED.error(
            file
                + " is no regular file; deliver a file, or one folder of files, and make any link absolute");
      }
    }
    return files;
  }

  private List<Path> parts() {
    if (!Files.isDirectory(path)) {
      return List.of(path);
    }
    try (Stream<Path> entries = Files.list(path)) {
      return entries
          .map(Delivery::new)
          .filter(part -> !part.isHidden())
          .sorted(BY_NAME)
          .map(Delivery::path)
          .toList();
    } catch (IOException e) {
      throw TextFiles.failure("list", path, e);
    }
  }

  /** Differs once anything has been written to it. Moving it to another folder changes nothing. */
  String stamp() {
    StringBuilder stamp = new StringBuilder();
    for (Path file : Files.isReadable(path) ? parts() : List.<Path>of()) {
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
