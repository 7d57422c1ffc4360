package io.isochron.loader.watch;

import io.isochron.config.TextFiles;
import io.isochron.core.disk.LocalDisk;
import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A file, or a folder of files, that is to become one delta. */
record Delivery(Path path) {
  static final Comparator<Delivery> BY_NAME = Comparator.comparing(Delivery::name, Inbox.ORDER);

  /** The endings under which programs write a file before they rename it. */
  private static final Pattern UNFINISHED =
      Pattern.compile("(?is).*(?:\\.(?:tmp|temp|part|partial|filepart|crdownload|_copying_)|~)");

  String name() {
    return String.valueOf(path.getFileName());
  }

  /** As Hadoop and Spark name what is no data, such as _SUCCESS and .part-0.crc. */
  boolean isHidden() {
    return name().startsWith(".") || name().startsWith("_");
  }

  boolean isUnfinished() {
    return UNFINISHED.matcher(name()).matches();
  }

  /** The files to load, in the order of their names. */
  List<Path> files() {
    if (name().indexOf('\uFFFD') >= 0) {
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

  /** Differs once anything has been written to it. Renaming it changes nothing. */
  List<String> stamp() {
    List<String> stamp = new ArrayList<>();
    for (Path file : Files.isReadable(path) ? parts() : List.<Path>of()) {
      try {
        BasicFileAttributes seen = Files.readAttributes(file, BasicFileAttributes.class);
        stamp.add(file.getFileName() + " " + seen.size() + " " + seen.lastModifiedTime());
      } catch (IOException e) {
        stamp.add(file.getFileName() + " is unreadable");
      }
    }
    return stamp;
  }

  /** Zero if it is gone. */
  long bytes() {
    return LocalDisk.usedBytes(path);
  }

  boolean isEmptyFolder() {
    String[] entries = path.toFile().list();
    return entries != null && entries.length == 0;
  }

  /** A rename moves the time of the last change of status past that of the last write. */
  boolean mayBeWrittenInPlace() throws IOException {
    Map<String, Object> times =
        Files.readAttributes(path, "unix:ctime,lastModifiedTime", LinkOption.NOFOLLOW_LINKS);
    return times.values().stream().distinct().count() == 1;
  }
}
