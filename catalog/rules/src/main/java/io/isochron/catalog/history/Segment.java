package io.isochron.catalog.history;

import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.EventRecord;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Codec;
import io.isochron.core.bytes.Format;
import io.isochron.core.disk.BlockReader;
import io.isochron.core.disk.BlockRef;
import io.isochron.core.disk.BlockWriter;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.FileKind;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;

/** An immutable file of consecutive deltas or events. Only its first time stays in the heap. */
final class Segment<T> {
  private static final FileKind KIND = new FileKind("HIST");
  private static final int PAGE_RECORDS = 128;
  private static final int MESSAGE_BYTES = 4 << 20;

  private record Page(List<DeltaRecord> deltas) {}

  private record EventPage(List<EventRecord> events) {}

  private record DefinitionPage(List<DefinitionPiece> pieces) {}

  private record PageRef(BlockRef block, Instant firstCommit) {}

  private record Footer(List<PageRef> pages) {}

  /** One kind of record: the name of its files, and how a list of them is stored. */
  record Series<T>(
      String name,
      BiConsumer<List<T>, ByteSink> encoder,
      Function<ByteSource, List<T>> decoder,
      Function<T, Instant> time) {
    static final Series<DeltaRecord> DELTAS =
        new Series<>(
            "deltas",
            (deltas, out) -> Codec.of(Page.class).write(new Page(deltas), out),
            in -> Codec.of(Page.class).read(in).deltas(),
            DeltaRecord::committedAt);

    static final Series<EventRecord> EVENTS =
        new Series<>(
            "events",
            (events, out) -> Codec.of(EventPage.class).write(new EventPage(events), out),
            in -> Codec.of(EventPage.class).read(in).events(),
            EventRecord::happenedAt);

    static final Series<DefinitionPiece> DEFINITIONS =
        new Series<>(
            "definitions",
            (pieces, out) -> Codec.of(DefinitionPage.class).write(new DefinitionPage(pieces), out),
            in -> Codec.of(DefinitionPage.class).read(in).pieces(),
            DefinitionPiece::happenedAt);

    static Series<?> of(History.File file) {
      return file.series().equals(EVENTS.name)
          ? EVENTS
          : file.series().equals(DEFINITIONS.name) ? DEFINITIONS : DELTAS;
    }

    /**
     * Reads up to {@code limit} records, and stops after the page that fills a message.
     *
     * @param read is given how many have been taken, and how many more are wanted
     */
    List<T> oneMessage(int limit, BiFunction<Integer, Integer, List<T>> read) {
      List<T> records = new ArrayList<>();
      for (long bytes = 0; records.size() < limit && bytes < MESSAGE_BYTES; ) {
        int wanted = Math.min(PAGE_RECORDS, limit - records.size());
        List<T> page = read.apply(records.size(), wanted);
        records.addAll(page);
        if (page.size() < wanted) {
          break;
        }
        bytes += toMessage(page).length;
      }
      return records;
    }

    byte[] toMessage(List<T> records) {
      ByteSink out = new ByteSink().inFormat(Format.written());
      out.writeByte(out.format());
      return encode(records, out);
    }

    List<T> fromMessage(byte[] bytes) {
      ByteSource in = new ByteSource(bytes);
      return decoder.apply(in.inFormat(Format.adopt(in.readByte(), "a page of history")));
    }

    private byte[] encode(List<T> records, ByteSink out) {
      encoder.accept(records, out);
      return out.toArray();
    }

    History.File file(int number) {
      return new History.File(name, number);
    }
  }

  private final Disk disk;
  private final Series<T> series;
  private final int number;
  private final Instant firstTime;

  private Segment(Disk disk, Series<T> series, int number, Footer footer) {
    this.disk = disk;
    this.series = series;
    this.number = number;
    firstTime = footer.pages().getFirst().firstCommit();
  }

  static <T> Segment<T> write(Disk disk, Series<T> series, int number, List<T> records) {
    String name = series.file(number).toString();
    String temporary = name + ".new";
    Footer footer;
    try (BlockWriter writer = new BlockWriter(disk, temporary, KIND)) {
      List<PageRef> pages = new ArrayList<>();
      for (int from = 0; from < records.size(); from += PAGE_RECORDS) {
        List<T> page = records.subList(from, Math.min(records.size(), from + PAGE_RECORDS));
        pages.add(
            new PageRef(
                writer.append(series.encode(page, new ByteSink().inFormat(writer.format()))),
                series.time.apply(page.getFirst())));
      }
      footer = new Footer(pages);
      writer.finish(Codec.of(Footer.class), footer);
      writer.sync();
    }
    disk.rename(temporary, name);
    disk.sync();
    return new Segment<>(disk, series, number, footer);
  }

  /** Opens a file after checking every block, or throws {@code DAMAGED}. */
  static <T> Segment<T> verify(Disk disk, Series<T> series, int number) {
    try (BlockReader reader = BlockReader.open(disk, series.file(number).toString(), KIND)) {
      Footer footer = Codec.of(Footer.class).read(reader.footer());
      footer.pages().forEach(page -> reader.read(page.block()));
      return new Segment<>(disk, series, number, footer);
    }
  }

  Instant firstTime() {
    return firstTime;
  }

  /** Up to {@code limit} records from a position in this file. */
  List<T> read(int from, int limit) {
    try (BlockReader reader = open()) {
      List<PageRef> pages = pages(reader);
      return pages.subList(from / PAGE_RECORDS, pages.size()).stream()
          .flatMap(page -> read(reader, page).stream())
          .skip(from % PAGE_RECORDS)
          .limit(limit)
          .toList();
    }
  }

  Optional<T> lastBy(Instant time) {
    try (BlockReader reader = open()) {
      return lastBy(pages(reader), PageRef::firstCommit, time)
          .flatMap(page -> lastBy(read(reader, page), series.time, time));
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

  private BlockReader open() {
    return BlockReader.open(disk, series.file(number).toString(), KIND);
  }

  private List<T> read(BlockReader reader, PageRef page) {
    return series.decoder.apply(reader.read(page.block()));
  }
}
