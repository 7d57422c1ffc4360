package io.isochron.catalog.history;

import io.isochron.catalog.state.DeltaRecord;
import io.isochron.core.bytes.Codec;
import io.isochron.core.disk.BlockReader;
import io.isochron.core.disk.BlockRef;
import io.isochron.core.disk.BlockWriter;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.FileKind;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** An immutable file of consecutive deltas. Only its first time stays in the heap. */
final class Segment {
  private static final FileKind KIND = new FileKind("HIST", 1);
  private static final int PAGE_DELTAS = 128;

  private record Page(List<DeltaRecord> deltas) {}

  private record PageRef(BlockRef block, Instant firstCommit) {}

  private record Footer(List<PageRef> pages) {}

  private final Disk disk;
  private final int number;
  private final Instant firstCommit;

  private Segment(Disk disk, int number, Footer footer) {
    this.disk = disk;
    this.number = number;
    firstCommit = footer.pages().getFirst().firstCommit();
  }

  private static String name(int number) {
    return "deltas-" + number;
  }

  static Segment write(Disk disk, int number, List<DeltaRecord> deltas) {
    String temporary = name(number) + ".new";
    Footer footer;
    try (BlockWriter writer = new BlockWriter(disk, temporary, KIND)) {
      List<PageRef> pages = new ArrayList<>();
      for (int from = 0; from < deltas.size(); from += PAGE_DELTAS) {
        Page page = new Page(deltas.subList(from, Math.min(deltas.size(), from + PAGE_DELTAS)));
        pages.add(
            new PageRef(
                writer.append(Codec.of(Page.class).encode(page)), deltas.get(from).committedAt()));
      }
      footer = new Footer(pages);
      writer.finish(Codec.of(Footer.class).encode(footer));
      writer.sync();
    }
    disk.rename(temporary, name(number));
    disk.sync();
    return new Segment(disk, number, footer);
  }

  /** Opens a file after checking every block, or throws {@code DAMAGED}. */
  static Segment verify(Disk disk, int number) {
    try (BlockReader reader = BlockReader.open(disk, name(number), KIND)) {
      Footer footer = Codec.of(Footer.class).read(reader.footer());
      footer.pages().forEach(page -> reader.read(page.block()));
      return new Segment(disk, number, footer);
    }
  }

  Instant firstCommit() {
    return firstCommit;
  }

  /** Up to {@code limit} deltas from a position in this file. */
  List<DeltaRecord> read(int from, int limit) {
    try (BlockReader reader = BlockReader.open(disk, name(number), KIND)) {
      List<PageRef> pages = pages(reader);
      return pages.subList(from / PAGE_DELTAS, pages.size()).stream()
          .flatMap(page -> read(reader, page).stream())
          .skip(from % PAGE_DELTAS)
          .limit(limit)
          .toList();
    }
  }

  Optional<DeltaRecord> lastBy(Instant time) {
    try (BlockReader reader = BlockReader.open(disk, name(number), KIND)) {
      return lastBy(pages(reader), PageRef::firstCommit, time)
          .flatMap(page -> lastBy(read(reader, page), DeltaRecord::committedAt, time));
    }
  }

  /** Of things in order of time, the last that is not after {@code time}. */
  static <T> Optional<T> lastBy(List<T> things, Function<T, Instant> timeOf, Instant time) {
    int low = 0;
    int high = things.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (timeOf.apply(things.get(middle)).isAfter(time)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low == 0 ? Optional.empty() : Optional.of(things.get(low - 1));
  }

  private static List<PageRef> pages(BlockReader reader) {
    return Codec.of(Footer.class).read(reader.footer()).pages();
  }

  private static List<DeltaRecord> read(BlockReader reader, PageRef page) {
    return Codec.of(Page.class).read(reader.read(page.block())).deltas();
  }
}
