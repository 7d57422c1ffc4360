package io.isochron.loader.input;

import static java.util.Objects.requireNonNull;

import io.isochron.core.error.IsochronException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Cuts a load's files into pieces that are worth sending side by side. */
public final class Inputs {
  private static final long LEAST_PIECE_BYTES = 4 << 20;

  /** A failure costs the pieces that are on their way, but each makes a chunk for every shard. */
  private static final long USUAL_PIECE_BYTES = 64 << 20;

  /** With so many pieces for each stream, a failure costs little however large they are. */
  private static final int MOST_ROUNDS = 16;

  private final List<Source> sources = new ArrayList<>();
  private final long pieceBytes;
  private final boolean whole;

  /**
   * Aims at pieces of equal size, as many as {@code wanted} or a multiple of that.
   *
   * @param whole false where the load has further files, for other deltas
   */
  public Inputs(List<Source> sources, boolean whole, int wanted) {
    long all = bytesOf(sources);
    for (Source source : sources) {
      this.sources.add(source.among(all));
    }
    this.whole = whole;
    long share = Math.max(LEAST_PIECE_BYTES, all / wanted);
    pieceBytes = share / Math.clamp(Math.ceilDiv(share, USUAL_PIECE_BYTES), 1, MOST_ROUNDS);
  }

  public List<Source> sources() {
    return sources;
  }

  /** The folders that the files lie in, if any of those is a partition; else empty. */
  public String partitions() {
    List<List<String>> folders = new ArrayList<>();
    boolean any = false;
    for (Source source : sources) {
      folders.add(source.partition().folders());
      any |= !folders.getLast().isEmpty();
    }
    return any ? folders.toString() : "";
  }

  /** As the files are stored. */
  public long bytes() {
    return bytesOf(sources);
  }

  private static long bytesOf(List<Source> sources) {
    long bytes = 0;
    for (Source source : sources) {
      bytes += source.size();
    }
    return bytes;
  }

  /** At most how many pieces there will be, which is known before the table's columns are. */
  public int mostPieces() {
    int pieces = 0;
    for (Source source : sources) {
      pieces += share(source);
    }
    return pieces;
  }

  private int share(Source source) {
    return source.isCompressed()
        ? 1
        : (int) Math.max(1, (source.size() + pieceBytes / 2) / pieceBytes);
  }

  /**
   * The pieces of each file, in order. A file with nothing in it has none.
   *
   * @param tidy whether to read every CSV file cell by cell, even one that looks plain
   * @param notes is told what has been concluded about a file
   */
  public List<List<Piece>> pieces(
      TableColumns table, Dialect dialect, boolean tidy, Consumer<String> notes) {
    Set<String> shown = ConcurrentHashMap.newKeySet();
    List<Head> heads = new ArrayList<>();
    boolean plain = !tidy;
    boolean isAllCsv = true;
    for (CompletableFuture<Head> reading :
        SideBySide.start(sources.size(), i -> head(sources.get(i), table, dialect, tidy, shown))) {
      Head head = SideBySide.join(reading);
      head.notes.forEach(notes);
      heads.add(head);
      plain &= head.csv == null || head.csv.mayBePlain();
      isAllCsv &= head.csv != null;
    }
    // A file that is sent unread is taken to have decimal points, which another may contradict.
    Notation notation = plain && isAllCsv ? null : notation(heads, dialect, notes);
    List<List<Piece>> pieces = new ArrayList<>();
    for (Head head : heads) {
      if (head.parquet != null) {
        pieces.add(head.parquet.pieces(requireNonNull(notation), tidy, share(head.parquet.source)));
      } else if (head.csv == null || plain) {
        pieces.add(head.unread);
      } else {
        pieces.add(List.of(head.csv.tidied(requireNonNull(notation))));
      }
    }
    return pieces;
  }

  /**
   * What a file's first lines, or its footer, show. A file with nothing in it is of neither kind.
   *
   * @param unread its pieces, if it may be sent as it is
   */
  private record Head(
      @Nullable CsvFile csv,
      @Nullable ParquetFile parquet,
      List<Piece> unread,
      List<String> notes) {
    void survey(Notation.Cell sink) {
      if (csv != null) {
        csv.survey(sink);
      } else if (parquet != null) {
        parquet.survey(sink);
      }
    }
  }

  private Head head(
      Source source, TableColumns table, Dialect dialect, boolean tidy, Set<String> shown) {
    List<String> notes = new ArrayList<>();
    if (source.kind() == Source.Kind.PARQUET) {
      return new Head(null, new ParquetFile(source, table, dialect, notes::add), List.of(), notes);
    }
    source.requireText();
    CsvLayout layout = layout(source, table, dialect, notes);
    if (layout == null) {
      return new Head(null, null, List.of(), notes);
    }
    List<String> stored = TableColumns.names(layout.fields());
    CsvFile file =
        new CsvFile(
            source, dialect, layout, new FolderColumns(source, table, stored, dialect, notes::add));
    return new Head(
        file,
        null,
        !tidy && file.mayBePlain() ? file.unread(share(source), shown) : List.of(),
        notes);
  }

  /** A file that names no columns has all the table's, or else those that its folders lack. */
  private static @Nullable CsvLayout layout(
      Source source, TableColumns table, Dialect dialect, List<String> notes) {
    try {
      return new CsvHead(source, table, dialect, notes::add).layout();
    } catch (IsochronException e) {
      TableColumns others = FolderColumns.others(source, table, dialect);
      if (dialect.header()
          || !dialect.columns().isEmpty()
          || others.fields().equals(table.fields())) {
        throw e;
      }
      return new CsvHead(source, others, dialect, notes::add).layout();
    }
  }

  private Notation notation(List<Head> heads, Dialect dialect, Consumer<String> notes) {
    return new Notation(
        dialect,
        whole,
        heads.stream().allMatch(head -> head.csv == null || head.csv.pointIsUsual()),
        sink -> heads.forEach(head -> head.survey(sink)),
        notes);
  }
}
