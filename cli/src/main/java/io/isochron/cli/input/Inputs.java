package io.isochron.cli.input;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Cuts a load's files into pieces that are worth sending side by side. */
public final class Inputs {
  private static final long LEAST_PIECE_BYTES = 4 << 20;

  private final List<Source> sources;
  private final long pieceBytes;

  /** Aims at no fewer pieces than {@code wanted}, of equal size. */
  public Inputs(List<Source> sources, int wanted) {
    this.sources = sources;
    pieceBytes = Math.max(LEAST_PIECE_BYTES, bytes() / wanted);
  }

  private Inputs(List<Source> sources, long pieceBytes) {
    this.sources = sources;
    this.pieceBytes = pieceBytes;
  }

  /** The same files, each as one piece. */
  public Inputs uncut() {
    return new Inputs(sources, Long.MAX_VALUE / 2);
  }

  public List<Source> sources() {
    return sources;
  }

  /** As the files are stored. */
  public long bytes() {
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
    List<List<Piece>> pieces = new ArrayList<>();
    for (Source source : sources) {
      if (source.kind() == Source.Kind.PARQUET) {
        pieces.add(ParquetRows.pieces(source, table, dialect, share(source)));
        continue;
      }
      CsvLayout layout = new CsvHead(source, table, dialect, notes).layout();
      pieces.add(
          layout == null
              ? List.of()
              : new CsvFile(source, dialect, layout, notes).pieces(share(source), tidy));
    }
    return pieces;
  }
}
