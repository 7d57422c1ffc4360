package io.isochron.endtoend;

import java.util.List;
import java.util.Random;

/** Types, and awkward values of each, for generated tables. */
final class RandomColumns {
  /**
   * A type, and then ever wider ones that it can become.
   *
   * @param values as text, for all of them
   */
  record Family(List<String> types, List<String> values) {
    Family(String types, String... values) {
      this(List.of(types.split(" > ", -1)), List.of(values));
    }

    String literal(Random random) {
      return "'" + any(random, values).replace("'", "''") + "'";
    }
  }

  private static final List<Family> FAMILIES =
      List.of(
          new Family("SMALLINT > INT > BIGINT > NUMERIC(30,0)", "0", "-32768", "32767", "7"),
          new Family(
              "NUMERIC(7,3) > NUMERIC(18,3) > NUMERIC(30,3)", "1.250", "-0.001", "950", "9999.999"),
          new Family(
              "NUMERIC", "1.250", "950", "-0.00000000000000000000001", "123456789012345678901"),
          new Family("REAL > FLOAT8", "0.1", "NaN", "-Infinity", "3.4e38"),
          new Family("CHAR(4) > TEXT", "", "a", " b", "ø,\""),
          new Family(
              "VARCHAR(9) > VARCHAR(40) > TEXT", "", " ", "a\r\nb", "\\N", "\\.", "NULL", "😀;'\t"),
          new Family("BOOLEAN", "t", "f"),
          new Family("DATE", "2027-03-04", "1969-12-31", "0099-01-01"),
          new Family("TIME(3) > TIME(6)", "00:00:00", "23:59:59.999"),
          new Family("TIMESTAMP(3) > TIMESTAMP(6)", "1969-12-31 23:59:59.5", "2027-10-31 02:30:00"),
          new Family("TIMESTAMPTZ", "2027-03-28 02:30:00.000001+05:30", "1850-01-01 00:00:00+00"),
          new Family("INTERVAL", "1 mon", "-1 days +00:00:01.5", "730:30:00"),
          new Family(
              "UUID",
              "00000000-0000-0000-0000-000000000000",
              "ffffffff-ffff-ffff-ffff-fffffffffffe"),
          new Family("BYTEA", "\\x", "\\x00ff0a"),
          new Family("JSON", "null", "{\"a\":  [1.50]}", "\"\""),
          new Family("JSONB", "null", "{\"b\": 1, \"a\": \"\\\"\"}"),
          new Family("INT[] > BIGINT[]", "{}", "{1,NULL,-2}"),
          new Family("REAL[] > FLOAT8[]", "{}", "{0.1,NaN}"),
          new Family("CHAR(4)[] > TEXT[]", "{HAM}", "{\"\",NULL,\"NULL\"}"),
          new Family("DATE[]", "{2027-03-04,NULL}", "{}"));

  private RandomColumns() {}

  static Family family(Random random) {
    return any(random, FAMILIES);
  }

  static <T> T any(Random random, List<T> all) {
    return all.get(random.nextInt(all.size()));
  }
}
