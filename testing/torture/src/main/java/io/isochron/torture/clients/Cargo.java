package io.isochron.torture.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * One large write, made up at random.
 *
 * @param pieces its CSV, in order; keys repeat within each and between them
 * @param rows the seed of each key's row once they are in
 */
record Cargo(List<byte[]> pieces, long[] rows) {
  private static final int MOST_PIECES = 4;

  /** Changes about a third of the keys, in runs that each have their own order and style. */
  static Cargo random(Shape shape, long[] before, SplittableRandom random) {
    long[] rows = before.clone();
    int count = random.nextInt(2, MOST_PIECES + 1);
    List<byte[]> pieces = new ArrayList<>();
    while (pieces.size() < count) {
      StringBuilder csv = new StringBuilder();
      for (int left = rows.length / 3 / count, run; left > 0; left -= run) {
        run = 1 + Trial.skewed(random, left);
        int style = random.nextInt();
        int deletesInTen = random.nextInt(3);
        int first = random.nextBoolean() ? random.nextInt(rows.length) : -1;
        for (int i = 0; i < run; i++) {
          int key = first < 0 ? random.nextInt(rows.length) : (first + i) % rows.length;
          rows[key] = random.nextInt(10) < deletesInTen ? Shape.ABSENT : Shape.seed(random, style);
          csv.append(shape.csv(key, rows[key]));
        }
      }
      pieces.add(csv.toString().getBytes(UTF_8));
    }
    return new Cargo(pieces, rows);
  }
}
