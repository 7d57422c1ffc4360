package io.isochron.torture.faults;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** What a bad disk does to a node's data. */
public final class Folders {
  private Folders() {}

  /** Deletes a folder, if it exists, and returns how many bytes it held. */
  public static long delete(Path folder) {
    long bytes = 0;
    try {
      for (Path path : list(folder).reversed()) {
        bytes += Files.isRegularFile(path) ? Files.size(path) : 0;
        Files.delete(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes;
  }

  static void copy(Path from, Path to) {
    delete(to);
    try {
      for (Path path : list(from)) {
        Files.copy(path, to.resolve(from.relativize(path)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Flips one bit in each of some files below the folder's top level, and says where. */
  static List<String> flipBits(Path folder, int count, SplittableRandom random) {
    List<String> flipped = new ArrayList<>();
    try {
      List<Path> files = new ArrayList<>();
      for (Path path : list(folder)) {
        if (Files.isRegularFile(path) && Files.size(path) > 0 && !folder.equals(path.getParent())) {
          files.add(path);
        }
      }
      while (flipped.size() < count && !files.isEmpty()) {
        Path path = files.remove(random.nextInt(files.size()));
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
          long place = random.nextLong(file.length());
          file.seek(place);
          int damaged = file.read() ^ (1 << random.nextInt(Byte.SIZE));
          file.seek(place);
          file.write(damaged);
          flipped.add(folder.relativize(path) + "@" + place);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return flipped;
  }

  /** Each folder comes before what it holds. */
  private static List<Path> list(Path folder) throws IOException {
    if (!Files.exists(folder)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths.sorted().toList();
    }
  }
}
