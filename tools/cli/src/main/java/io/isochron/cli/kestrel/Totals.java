package io.isochron.cli.kestrel;

import java.sql.ResultSet;
import java.sql.SQLException;

/** Sums over a version of the table, or by how much a delta changes them. */
public record Totals(long rows, long cents, long grams, long references) {
  static final Totals NONE = new Totals(0, 0, 0, 0);

  static String select(Width width) {
    return "SELECT count(*), sum(charge), sum(weight_kg), "
        + (width == Width.NARROW ? "0" : "count(reference)");
  }

  static Totals read(ResultSet row) throws SQLException {
    return new Totals(
        row.getLong(1),
        row.getBigDecimal(2).movePointRight(2).longValueExact(),
        row.getBigDecimal(3).movePointRight(3).longValueExact(),
        row.getLong(4));
  }

  Totals plus(Totals other) {
    return new Totals(
        rows + other.rows, cents + other.cents, grams + other.grams, references + other.references);
  }

  Totals negated() {
    return new Totals(-rows, -cents, -grams, -references);
  }
}
