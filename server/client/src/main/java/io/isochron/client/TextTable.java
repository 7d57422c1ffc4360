package io.isochron.client;

import java.io.PrintWriter;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/** Prints rows in aligned columns, a page at a time, so that memory does not grow with a result. */
public final class TextTable {
  private static final int PAGE_ROWS = 1000;

  private final PrintWriter out;
  private final List<String> names;
  private final int[] widths;
  private final List<List<String>> page = new ArrayList<>();
  private long rows;

  public TextTable(PrintWriter out, List<String> names) {
    this.out = out;
    this.names = names;
    widths = names.stream().mapToInt(String::length).toArray();
  }

  /** Prints a whole result, and returns how many rows it had. */
  public static long print(PrintWriter out, ResultSet result) throws SQLException {
    ResultSetMetaData columns = result.getMetaData();
    List<String> names = new ArrayList<>();
    for (int i = 1; i <= columns.getColumnCount(); i++) {
      names.add(columns.getColumnLabel(i));
    }
    TextTable table = new TextTable(out, names);
    while (result.next()) {
      List<String> row = new ArrayList<>();
      for (int i = 1; i <= names.size(); i++) {
        row.add(Objects.requireNonNullElse(result.getString(i), ""));
      }
      table.add(row);
    }
    return table.finish();
  }

  public void add(List<String> row) {
    if (page.size() == PAGE_ROWS) {
      printPage();
    }
    page.add(row);
    Arrays.setAll(widths, i -> Math.max(widths[i], row.get(i).length()));
  }

  /** Prints what is left, and returns how many rows there were. */
  public long finish() {
    printPage();
    return rows;
  }

  private void printPage() {
    if (rows == 0) {
      printRow(names);
      out.println(
          Arrays.stream(widths)
              .mapToObj(width -> "-".repeat(width + 2))
              .collect(Collectors.joining("+")));
    }
    page.forEach(this::printRow);
    rows += page.size();
    page.clear();
  }

  private void printRow(List<String> row) {
    StringJoiner line = new StringJoiner(" | ", " ", "");
    for (int i = 0; i < widths.length; i++) {
      line.add(row.get(i) + " ".repeat(widths[i] - row.get(i).length()));
    }
    out.println(line.toString().stripTrailing());
  }
}
