package io.isochron.endtoend;

/** A table of the types that no engine or file has a plain number or string for. */
final class MoreTypes {
  static final String COLUMNS =
      """
      (code CHAR(3), at TIME, r REAL, n NUMERIC, ts TIMESTAMP(3), span INTERVAL, j JSON, b JSONB,
        tags TEXT[], prices NUMERIC(5,2)[], free BPCHAR, PRIMARY KEY (code, at))
      """;

  static final String VALUES =
      """
      VALUES ('é', '23:59:59.999999', 1.1, 1.50, '2027-01-05 12:00:00.1236', '1 year -2 days 00:00:00.5',
          '{"b" : 1, "a":"\\u00e9"}', '{"b": 1.0, "a": "x,\\"y\\"\\n"}', '{a,"b c",NULL,""}', '{1,-2.5}', 'a '),
        ('', '00:00:00.000001', '-0', -1e60, '0001-01-01', '0', 'null', 'null', '{}', '{}', ''),
        ('EUR', '12:00', 3.4028235e38, 0.000, NULL, '-25 hours', '[1,\n2]', '"a"', '{"\\\\"}', '{NULL}', NULL),
        ('x', '12:00', NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)
      """;

  private MoreTypes() {}
}
