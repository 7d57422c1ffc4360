package io.isochron.pgwire;

import io.isochron.pgvalues.ValueFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The formats of a connection's last result, since its next is mostly of the same statement. */
final class ResultFormats {
  /** Those of one result's columns, and whether any {@link ValueFormat#mayWriteSlowly}. */
  record Row(ValueFormat[] columns, boolean mayWriteSlowly) {
    static final Row EMPTY = of();

    static Row of(ValueFormat... columns) {
      return new Row(columns, Stream.of(columns).anyMatch(ValueFormat::mayWriteSlowly));
    }

    /** What a block costs beyond its size. */
    long writingCost(RowSource.Block block) {
      long cost = 0;
      for (int i = 0; mayWriteSlowly && i < columns.length; i++) {
        cost += columns[i].mayWriteSlowly() ? columns[i].writingCost(block.columns()[i]) : 0;
      }
      return cost;
    }
  }

  private final Session session;
  private List<ResultColumn> columns = List.of();
  private FormatCodes codes = FormatCodes.TEXT;
  private Map<String, String> settings = Map.of();
  private Row formats = Row.EMPTY;

  ResultFormats(Session session) {
    this.session = session;
  }

  @SuppressWarnings("ReferenceEquality") // Statements and sessions keep these until they change.
  Row of(List<ResultColumn> wanted, FormatCodes asked) {
    if (wanted != columns || !asked.isSameAs(codes) || session.reportedSettings() != settings) {
      ValueFormat[] made = new ValueFormat[wanted.size()];
      for (int i = 0; i < made.length; i++) {
        made[i] = session.format(wanted.get(i).type(), asked.isBinary(i));
      }
      formats = Row.of(made);
      columns = wanted;
      codes = asked;
      settings = session.reportedSettings();
    }
    return formats;
  }
}
