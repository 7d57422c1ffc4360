package io.isochron.loader.watch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.isochron.config.TextFiles;
import io.isochron.core.disk.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The places that a delivery passes through in a watched folder. Each step is one durable rename,
 * so a loader that starts after a crash finds every delivery in exactly one of them.
 */
final class Inbox {
  /** By code points, as {@code LC_ALL=C ls} sorts. */
  static final Comparator<String> ORDER =
      Comparator.comparing(name -> name.getBytes(UTF_8), Arrays::compareUnsigned);

  private static final String ERROR = ".error";

  /** Of the 255 bytes that a name may have, this leaves room for an ending. */
  private static final int LONGEST_STEM_BYTES = 240;

  private final Path folder;
  private final Path loading;
  private final Path loaded;
  private final Path failed;

  Inbox(Path folder) {
    this.folder = folder;
    loading = folder.resolve("_loading");
    loaded = folder.resolve("_loaded");
    failed = folder.resolve("_failed");
  }

  /** What was being loaded when the last try, or the last loader, ended. */
  Optional<Delivery> unfinished() throws IOException {
    return entries(loading).stream().min(Delivery.BY_NAME);
  }

  /**
   * The waiting delivery with the least name. A listing may miss what arrives while it runs and yet
   * show what arrives later, so a second one is made, which has all that came before the first's.
   */
  Optional<Delivery> first() throws IOException {
    Optional<Delivery> seen = least();
    return seen.isEmpty()
        ? seen
        : least().filter(now -> Delivery.BY_NAME.compare(now, seen.get()) <= 0);
  }

  private Optional<Delivery> least() throws IOException {
    return entries(folder).stream().filter(entry -> !entry.isIgnored()).min(Delivery.BY_NAME);
  }

  /** The error of a bad delivery that must be dealt with before this one may be loaded. */
  Optional<Path> obstacleTo(Delivery delivery) throws IOException {
    return entries(failed).stream()
        .map(Delivery::name)
        .filter(name -> name.endsWith(ERROR))
        .map(name -> name.substring(0, name.length() - ERROR.length()))
        .filter(name -> ORDER.compare(name, delivery.name()) < 0)
        .filter(name -> !name.equals(stem(delivery.name())))
        .min(ORDER)
        .map(this::errorOf);
  }

  /** The error of some bad delivery that has yet to be dealt with. */
  Optional<Path> firstError() throws IOException {
    return entries(failed).stream()
        .filter(it -> it.name().endsWith(ERROR))
        .min(Delivery.BY_NAME)
        .map(Delivery::path);
  }

  Path errorOf(String name) {
    return failed.resolve(stem(name) + ERROR);
  }

  private static String stem(String name) {
    String stem = name;
    while (stem.getBytes(UTF_8).length > LONGEST_STEM_BYTES) {
      stem = stem.substring(0, stem.offsetByCodePoints(stem.length(), -1));
    }
    return stem;
  }

  /** Takes a delivery out of the way of another of the same name, which would replace it. */
  Delivery begin(Delivery delivery) throws IOException {
    boolean isMarked = !delivery.hasBadName() && delivery.isMarked();
    Delivery inHand = move(delivery, loading);
    if (isMarked) {
      Files.deleteIfExists(delivery.marker());
    }
    return inHand;
  }

  /** A delivery that proves itself in another way may be taken before its marker comes. */
  void deleteLateMarkers() throws IOException {
    for (Delivery entry : entries(folder)) {
      Delivery marked = entry.marked().orElse(null);
      if (marked != null
          && Files.notExists(marked.path())
          && Files.exists(loaded.resolve(marked.name()))) {
        Files.deleteIfExists(entry.path());
      }
    }
  }

  void finish(Delivery delivery) throws IOException {
    if (Files.deleteIfExists(errorOf(delivery.name()))) {
      LocalDisk.syncFolder(failed);
    }
    move(delivery, loaded);
  }

  /** The error comes first, since it is what holds back later deliveries. */
  void setAside(Delivery delivery, String error) throws IOException {
    make(failed);
    TextFiles.write(errorOf(delivery.name()), error + "\n");
    move(delivery, failed);
  }

  /** Anything that has the name already is kept, under a number. */
  private Delivery move(Delivery delivery, Path into) throws IOException {
    make(into);
    Path target =
        into.equals(failed) && delivery.name().endsWith(ERROR)
            ? into.resolve(stem(delivery.name()) + "~")
            : into.resolve(requireNonNull(delivery.path().getFileName()));
    for (int number = 1; Files.exists(target, LinkOption.NOFOLLOW_LINKS); number++) {
      Path earlier = into.resolve(stem(delivery.name()) + ".~" + number + "~");
      if (!Files.exists(earlier, LinkOption.NOFOLLOW_LINKS)) {
        Files.move(target, earlier, StandardCopyOption.ATOMIC_MOVE);
      }
    }
    Files.move(delivery.path(), target, StandardCopyOption.ATOMIC_MOVE);
    LocalDisk.syncFolder(into);
    LocalDisk.syncFolder(requireNonNull(delivery.path().getParent()));
    return new Delivery(target);
  }

  private void make(Path place) throws IOException {
    if (!Files.isDirectory(place)) {
      Files.createDirectory(place);
      LocalDisk.syncFolder(folder);
    }
  }

  private List<Delivery> entries(Path place) throws IOException {
    if (!place.equals(folder) && Files.notExists(place)) {
      return List.of();
    }
    try (Stream<Path> entries = Files.list(place)) {
      return entries.map(Delivery::new).toList();
    }
  }
}
