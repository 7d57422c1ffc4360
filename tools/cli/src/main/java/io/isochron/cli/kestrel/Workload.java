package io.isochron.cli.kestrel;

import io.isochron.config.TextFiles;
import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Every version of the table, as a function of a seed. Version 0 is the base, in order of shipment
 * number. Each later one is a shuffled delta with no key twice: some new shipments, and the rest
 * updates and deletes, twelve to one. Nothing is stored, so any size takes no memory.
 */
public record Workload(String table, long seed, long baseRows, long deltaRows, Shape shape) {
  private static final long MOST_ROWS = 1L << 32;
  private static final int WRITE_BYTES = 1 << 16;

  public Workload {
    if (deltaRows < 100 || deltaRows > baseRows || baseRows > MOST_ROWS) {
      throw SqlState.INVALID_PARAMETER.error(
          "a delta needs at least 100 rows, and the base between a delta's rows and " + MOST_ROWS);
    }
  }

  public Workload(long seed, long baseRows, long deltaRows, Shape shape) {
    this(ShipmentsTable.NAME, seed, baseRows, deltaRows, shape);
  }

  /** The main job's columns and mix. */
  public Workload(long seed, long baseRows, long deltaRows, Key key) {
    this(seed, baseRows, deltaRows, new Shape(key, Width.USUAL, Shape.USUAL_NEW_PERCENT, false));
  }

  public Workload named(String otherTable) {
    return new Workload(otherTable, seed, baseRows, deltaRows, shape);
  }

  /**
   * Of {@code size} numbers from {@code first} on, a version changes {@code count}: one out of each
   * of that many equal stretches. So a change leads to its number, and a number to its change.
   */
  private record Span(long seed, long first, long size, long count) {
    long id(long change) {
      long start = Math.ceilDiv(Math.multiplyExact(change, size), count);
      long end = Math.ceilDiv(Math.multiplyExact(change + 1, size), count);
      return first + start + Dice.roll(seed, first, change) % (end - start);
    }

    boolean changes(long id) {
      return id >= first && id < first + size && id((id - first) * count / size) == id;
    }
  }

  /** Shipments are numbered from 0; these many numbers are in use at a version. */
  long ids(int version) {
    return baseRows + version * inserts();
  }

  private long inserts() {
    return deltaRows * shape.newPercent() / 100;
  }

  /** The older three quarters of the table get a fifth of the changes, or else an even share. */
  private Span older(int version) {
    long changes = deltaRows - inserts();
    long count = shape.even() ? changes * 3 / 4 : changes / 5;
    long before = ids(version - 1);
    long recent = Math.max(before / 4, changes - count);
    return new Span(seed + version, 0, before - recent, count);
  }

  private Span recent(int version) {
    Span older = older(version);
    long count = deltaRows - inserts() - older.count();
    return new Span(seed + version, older.size(), ids(version - 1) - older.size(), count);
  }

  public long rows(int version) {
    return version == 0 ? baseRows : deltaRows;
  }

  /** The shipment on a line of a version's files, taken end to end. */
  public long idOnLine(int version, long line) {
    if (version == 0) {
      return line;
    }
    long change = Dice.shuffle(Dice.mix(seed + version), line, deltaRows) - inserts();
    if (change < 0) {
      return ids(version) + change;
    }
    Span older = older(version);
    return change < older.count() ? older.id(change) : recent(version).id(change - older.count());
  }

  /** What a version that changes this shipment writes; null for a delete. */
  private @Nullable Shipment written(long id, int version) {
    boolean deleted =
        version > 0 && id < ids(version - 1) && Dice.roll(~seed, id, version) % 13 == 0;
    return deleted ? null : new Shipment(seed, id, version);
  }

  private @Nullable Shipment shipment(long id, int version) {
    if (id >= ids(version)) {
      return null;
    }
    int last = version;
    while (last > 0
        && id < ids(last - 1)
        && !older(last).changes(id)
        && !recent(last).changes(id)) {
      last--;
    }
    return written(id, last);
  }

  /** The row of a shipment at a version, as a line of CSV; null if there is none. */
  public @Nullable String row(long id, int version) {
    Csv row = new Csv();
    return row(id, version, row) ? row.toString() : null;
  }

  /** Replaces the text with that row, and returns whether there is one. */
  public boolean row(long id, int version, Csv text) {
    Shipment shipment = shipment(id, version);
    text.clear();
    if (shipment != null) {
      shape.key().append(id, text);
      shipment.appendValues(shape.width(), text);
    }
    return shipment != null;
  }

  /** By how much a version changes the totals. */
  Totals change(int version) {
    return LongStream.range(0, rows(version))
        .parallel()
        .mapToObj(
            line -> {
              long id = idOnLine(version, line);
              Totals before = version == 0 ? Totals.NONE : totals(shipment(id, version - 1));
              return totals(written(id, version)).plus(before.negated());
            })
        .reduce(Totals.NONE, Totals::plus);
  }

  private Totals totals(@Nullable Shipment shipment) {
    return shipment == null ? Totals.NONE : shipment.totals(shape.width());
  }

  /** Writes a version as CSV with no header: the table's columns, then {@code sys_op}. */
  public List<Path> write(int version, int parts, Path folder) {
    return IntStream.range(0, parts)
        .parallel()
        .mapToObj(
            part -> {
              Path file = folder.resolve("v" + version + "-" + part + ".csv");
              long lines = rows(version);
              writeLines(version, lines * part / parts, lines * (part + 1) / parts, file);
              return file;
            })
        .toList();
  }

  private void writeLines(int version, long from, long to, Path file) {
    Csv text = new Csv();
    try (OutputStream out = Files.newOutputStream(file)) {
      for (long line = from; line < to; ) {
        line = fill(version, line, to, text);
        out.write(text.bytes(), 0, text.length());
      }
    } catch (IOException e) {
      throw TextFiles.failure("write", file, e);
    }
  }

  /** Replaces the text with a buffer's worth of a version's lines, and returns the next line. */
  public long fill(int version, long from, long to, Csv text) {
    text.clear();
    long line = from;
    for (; line < to && text.length() < WRITE_BYTES; line++) {
      long id = idOnLine(version, line);
      Shipment shipment = written(id, version);
      shape.key().append(id, text);
      if (shipment == null) {
        shape.width().definitions.forEach(_ -> text.symbol(','));
      } else {
        shipment.appendValues(shape.width(), text);
      }
      text.symbol(',').symbol(shipment == null ? '1' : '0').symbol('\n');
    }
    return line;
  }
}
