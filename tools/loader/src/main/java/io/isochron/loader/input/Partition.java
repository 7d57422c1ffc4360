package io.isochron.loader.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.bytes.ByteSink;
import io.isochron.pgvalues.Utf8;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/**
 * The folders named {@code name=value} that a file lies in.
 *
 * @param folders from the outermost on, each as it is named
 */
public record Partition(List<String> folders) {
  static final Partition NONE = new Partition(List.of());

  /**
   * Those in the path as it was given, those right above where that path begins, and those right
   * above where its links lead.
   */
  static Partition of(Path file) {
    List<String> folders = new ArrayList<>();
    int given = file.normalize().getNameCount() - 1;
    Path folder = file.toAbsolutePath().normalize().getParent();
    for (int level = 0; folder != null; level++, folder = folder.getParent()) {
      if (isOne(folder)) {
        folders.addFirst(String.valueOf(folder.getFileName()));
      } else if (level >= given) {
        break;
      }
    }
    int named = folders.size();
    for (Path above = target(file).getParent();
        above != null && isOne(above);
        above = above.getParent()) {
      if (!folders.contains(String.valueOf(above.getFileName()))) {
        folders.add(named, String.valueOf(above.getFileName()));
      }
    }
    return new Partition(folders);
  }

  /** An absolute path without links, if there is one. A shell's pipe has none. */
  static Path target(Path path) {
    try {
      return path.toRealPath();
    } catch (IOException none) {
      return path.toAbsolutePath().normalize();
    }
  }

  static boolean isOne(Path folder) {
    return String.valueOf(folder.getFileName()).indexOf('=') > 0;
  }

  /** With their escapes. */
  List<String> names() {
    return folders.stream().map(Partition::name).toList();
  }

  static String name(String folder) {
    return folder.substring(0, folder.indexOf('='));
  }

  static String value(String folder) {
    return folder.substring(folder.indexOf('=') + 1);
  }

  /** As Hive reads it: unlike in a URL, a plus is a plus, and a stray percent sign is text. */
  static String unescape(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    ByteSink out = new ByteSink();
    for (int at = 0; at < bytes.length; ) {
      boolean isEscape =
          bytes[at] == '%'
              && at + 2 < bytes.length
              && HexFormat.isHexDigit(bytes[at + 1])
              && HexFormat.isHexDigit(bytes[at + 2]);
      out.writeByte(
          isEscape
              ? HexFormat.fromHexDigit(bytes[at + 1]) << 4 | HexFormat.fromHexDigit(bytes[at + 2])
              : bytes[at]);
      at += isEscape ? 3 : 1;
    }
    return Utf8.decode(out.array(), 0, out.size());
  }
}
