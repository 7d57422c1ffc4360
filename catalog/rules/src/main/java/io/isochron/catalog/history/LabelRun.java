package io.isochron.catalog.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.catalog.state.DeltaRecord;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Codec;
import io.isochron.core.bytes.Hash;
import io.isochron.core.disk.BlockReader;
import io.isochron.core.disk.BlockRef;
import io.isochron.core.disk.BlockWriter;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.FileKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * An immutable file that gives, by their hashes in order, the deltas of the labels in some
 * consecutive segments. The heap keeps one hash of each page.
 *
 * @param from the first of those segments
 * @param start where its first page begins
 * @param firstHashes of each page; all pages but the last are full, so their places follow
 */
record LabelRun(Disk disk, int from, int segments, long labels, long start, long[] firstHashes) {
  static final String PREFIX = "labels-";

  private static final FileKind KIND = new FileKind("LABL");
  private static final int PAGE_LABELS = 512;
  private static final int LABEL_BYTES = 2 * Long.BYTES;

  record Label(long hash, long delta) {
    static long hash(String label) {
      return Hash.of(label.getBytes(UTF_8));
    }
  }

  private record Footer(long labels, long start, long[] firstHashes) {}

  static String name(int from, int segments) {
    return PREFIX + from + "-" + segments;
  }

  String name() {
    return name(from, segments);
  }

  /** Writes the labels of one segment's deltas. */
  static LabelRun of(Disk disk, int segment, List<DeltaRecord> deltas) {
    List<Label> labels = new ArrayList<>();
    for (DeltaRecord delta : deltas) {
      if (delta.label() != null) {
        labels.add(new Label(Label.hash(delta.label()), delta.delta()));
      }
    }
    labels.sort(Comparator.comparingLong(Label::hash));
    return write(disk, segment, 1, labels.iterator());
  }

  /** Writes the labels of some neighbours as one run. */
  static LabelRun merge(List<LabelRun> runs) {
    record Head(Label label, Iterator<Label> rest) {}
    Queue<Head> heads = new PriorityQueue<>(Comparator.comparingLong(head -> head.label.hash));
    Consumer<Iterator<Label>> advance =
        rest -> {
          if (rest.hasNext()) {
            heads.add(new Head(rest.next(), rest));
          }
        };
    runs.forEach(run -> advance.accept(run.iterator()));
    Iterator<Label> merged =
        new Iterator<>() {
          @Override
          public boolean hasNext() {
            return !heads.isEmpty();
          }

          @Override
          public Label next() {
            Head least = heads.remove();
            advance.accept(least.rest);
            return least.label;
          }
        };
    LabelRun first = runs.getFirst();
    return write(first.disk, first.from, runs.stream().mapToInt(LabelRun::segments).sum(), merged);
  }

  private static LabelRun write(Disk disk, int from, int segments, Iterator<Label> labels) {
    String temporary = name(from, segments) + ".new";
    LongStream.Builder firstHashes = LongStream.builder();
    long count = 0;
    Footer footer;
    try (BlockWriter writer = new BlockWriter(disk, temporary, KIND)) {
      long start = writer.size();
      ByteSink page = new ByteSink();
      while (labels.hasNext()) {
        Label label = labels.next();
        if (page.size() == 0) {
          firstHashes.add(label.hash);
        }
        page.writeLong(label.hash);
        page.writeLong(label.delta);
        if (++count % PAGE_LABELS == 0 || !labels.hasNext()) {
          writer.append(page.array(), 0, page.size());
          page.truncate(0);
        }
      }
      footer = new Footer(count, start, firstHashes.build().toArray());
      writer.finish(Codec.of(Footer.class), footer);
      writer.sync();
    }
    disk.rename(temporary, name(from, segments));
    disk.sync();
    return new LabelRun(disk, from, segments, count, footer.start, footer.firstHashes);
  }

  /** Opens a file after checking every block, or throws {@code DAMAGED}. */
  static LabelRun verify(Disk disk, int from, int segments) {
    try (BlockReader reader = BlockReader.open(disk, name(from, segments), KIND)) {
      Footer footer = Codec.of(Footer.class).read(reader.footer());
      LabelRun run =
          new LabelRun(disk, from, segments, footer.labels, footer.start, footer.firstHashes);
      IntStream.range(0, footer.firstHashes.length).forEach(page -> reader.read(run.place(page)));
      return run;
    }
  }

  /** The deltas whose labels have this hash. */
  List<Long> deltas(long hash) {
    int found = Arrays.binarySearch(firstHashes, hash);
    int page = found >= 0 ? found : -found - 2;
    List<Long> deltas = new ArrayList<>();
    // Equal hashes may straddle pages.
    while (page > 0 && firstHashes[page] == hash) {
      page--;
    }
    for (; page >= 0 && page < firstHashes.length && firstHashes[page] <= hash; page++) {
      for (ByteSource labels = read(page); labels.remaining() > 0; ) {
        boolean matches = labels.readLong() == hash;
        long delta = labels.readLong();
        if (matches) {
          deltas.add(delta);
        }
      }
    }
    return deltas;
  }

  private Iterator<Label> iterator() {
    return IntStream.range(0, firstHashes.length)
        .mapToObj(this::read)
        .flatMap(
            page ->
                Stream.generate(() -> new Label(page.readLong(), page.readLong()))
                    .limit(page.remaining() / LABEL_BYTES))
        .iterator();
  }

  private ByteSource read(int page) {
    try (BlockReader reader = BlockReader.open(disk, name(), KIND)) {
      return reader.read(place(page));
    }
  }

  private BlockRef place(int page) {
    long stride = new BlockRef(0, PAGE_LABELS * LABEL_BYTES).end();
    int count = (int) Math.min(PAGE_LABELS, labels - (long) page * PAGE_LABELS);
    return new BlockRef(start + page * stride, count * LABEL_BYTES);
  }
}
