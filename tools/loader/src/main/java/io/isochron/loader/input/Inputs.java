package io.isochron.loader.input;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
    List<CompletableFuture<Head>> heads =
        SideBySide.start(sources.size(), i -> head(sources.get(i), table, dialect, tidy));

    CsvFile[] files = new CsvFile[sources.size()];
    List<CsvFile> csv = new ArrayList<>();
    boolean plain = !tidy;
    for (int i = 0; i < files.length; i++) {
      Source source = sources.get(i);
      Head head = SideBySide.join(heads.get(i));
      head.notes.forEach(notes);
      CsvLayout layout = head.layout;
      if (layout != null) {
        files[i] = new CsvFile(source, dialect, layout);
        csv.add(files[i]);
        plain &= files[i].mayBePlain();
      }
    }
    // A file that is sent unread is taken to have decimal points, which another may contradict.
    Notation notation = plain && csv.size() == files.length ? null : notation(csv, dialect, notes);
    List<List<Piece>> pieces = new ArrayList<>();
    for (int i = 0; i < files.length; i++) {
      Source source = sources.get(i);
      if (source.kind() == Source.Kind.PARQUET) {
        pieces.add(
            ParquetRows.pieces(
                source, table, dialect, requireNonNull(notation), tidy, share(source)));
      } else if (files[i] == null) {
        pieces.add(List.of());
      } else {
        pieces.add(
            plain
                ? SideBySide.join(heads.get(i)).unread
                : List.of(files[i].tidied(requireNonNull(notation))));
      }
    }
    return pieces;
  }

  /**
   * What a file's first lines show.
   *
   * @param layout null unless it is a CSV file with something in it
   * @param unread its pieces, if it may be sent as it is
   */
  private record Head(@Nullable CsvLayout layout, List<Piece> unread, List<String> notes) {}

  private Head head(Source source, TableColumns table, Dialect dialect, boolean tidy) {
    List<String> notes = new ArrayList<>();
    CsvLayout layout =
        source.kind() == Source.Kind.PARQUET
            ? null
            : new CsvHead(source, table, dialect, notes::add).layout();
    CsvFile file = layout == null || tidy ? null : new CsvFile(source, dialect, layout);
    return new Head(
        layout, file != null && file.mayBePlain() ? file.unread(share(source)) : List.of(), notes);
  }

  private Notation notation(List<CsvFile> files, Dialect dialect, Consumer<String> notes) {
    return new Notation(
        dialect,
        whole,
        files.stream().allMatch(CsvFile::pointIsUsual),
        sink -> files.forEach(file -> file.survey(sink)),
        notes);
  }
}
