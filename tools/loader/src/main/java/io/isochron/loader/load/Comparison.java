package io.isochron.loader.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import io.isochron.loader.input.Scratch;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Compares the table's rows with the files', a bucket at a time, within a budget. One thread. */
final class Comparison {
  /** The origin of the table's rows. Those of the files count up from 0, and the later wins. */
  static final int TABLE = -1;

  private static final int BYTES_FOR_EACH_KEY = 160;

  /** Takes the line of a row that must change. */
  interface Changes {
    void accept(boolean delete, int keyLength, byte[] line);
  }

  private static final class Versions {
    byte @Nullable [] stored;
    byte @Nullable [] wanted;
    int origin;
  }

  private final Scratch scratch;
  private final long budget;
  private final Changes changes;

  /**
   * By key, in an encoding that gives each byte a character, so that the map can order collisions.
   */
  private final Map<String, Versions> rows = new HashMap<>();

  private long held;

  Comparison(Scratch scratch, long budget, Changes changes) {
    this.scratch = scratch;
    this.budget = budget;
    this.changes = changes;
  }

  void compare(Buckets buckets, int bucket, int depth) {
    held = 0;
    if (buckets.read(bucket, this::remember)) {
      rows.forEach(this::report);
      rows.clear();
      buckets.delete(bucket);
      return;
    }
    rows.clear();
    Buckets finer = new Buckets(scratch, depth + 1);
    Buckets.Writer writer = finer.new Writer();
    buckets.read(
        bucket,
        (origin, keyLength, line) -> {
          writer.add(origin, keyLength, line, 0, line.length);
          return true;
        });
    writer.finish();
    buckets.delete(bucket);
    for (int each = 0; each < Buckets.COUNT; each++) {
      compare(finer, each, depth + 1);
    }
  }

  private boolean remember(int origin, int keyLength, byte[] line) {
    int keys = rows.size();
    Versions row =
        rows.computeIfAbsent(new String(line, 0, keyLength, ISO_8859_1), _ -> new Versions());
    held += rows.size() > keys ? BYTES_FOR_EACH_KEY + keyLength : 0;
    if (origin == TABLE) {
      row.stored = line;
      held += line.length;
    } else if (origin >= row.origin) {
      held += line.length - (row.wanted == null ? 0 : row.wanted.length);
      row.wanted = line;
      row.origin = origin;
    }
    return held <= budget || rows.size() == 1;
  }

  private void report(String key, Versions row) {
    if (!Arrays.equals(row.stored, row.wanted)) {
      changes.accept(
          row.wanted == null,
          key.length(),
          row.wanted == null ? requireNonNull(row.stored) : row.wanted);
    }
  }
}
