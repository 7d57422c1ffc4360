package io.isochron.node;

import java.time.LocalDate;
import java.util.SplittableRandom;

/** The table {@code t} that rehearsals write and read, with a column of each common type. */
final class ScratchTable {
  static final int KEYS = 100_000;
  static final String COLUMNS = "k,n,code,note,amount,day,moment,sys_op";
  static final String CREATE =
      "CREATE TABLE t (k BIGINT PRIMARY KEY, n INT, code VARCHAR(8), note TEXT,"
          + " amount DECIMAL(12,2), day DATE, moment TIMESTAMP)";

  private ScratchTable() {}

  /** CSV of {@link #COLUMNS}, in no order, with repeated keys, NULLs, deletes and leap days. */
  static String changes(int rows, SplittableRandom random) {
    StringBuilder csv = new StringBuilder();
    for (int row = 0; row < rows; row++) {
      csv.append(random.nextInt(KEYS));
      if (random.nextInt(16) == 0) {
        csv.append(",,,,,,,1\n");
        continue;
      }
      String day = LocalDate.of(2027, 1, 1).plusDays(random.nextInt(731)).toString();
      csv.append(',').append(random.nextInt(1 << 20));
      csv.append(',').append("ab".repeat(1 + random.nextInt(4)));
      csv.append(',').append(random.nextInt(4) == 0 ? "" : Long.toHexString(random.nextLong()));
      csv.append(',').append(random.nextInt(10_000)).append('.').append(random.nextInt(10, 100));
      csv.append(',').append(day);
      csv.append(',').append(day).append(" 12:30:").append(random.nextInt(10, 60)).append(",0\n");
    }
    return csv.toString();
  }
}
