package io.isochron.pgwire;

import io.isochron.pgvalues.ValueFormat;
import java.util.List;
import java.util.Map;

/** The formats of a connection's last result, since its next is mostly of the same statement. */
final class ResultFormats {
  private final Session session;
  private List<ResultColumn> columns = List.of();
  private FormatCodes codes = FormatCodes.TEXT;
  private Map<String, String> settings = Map.of();
  private ValueFormat[] formats = {};

  ResultFormats(Session session) {
    this.session = session;
  }

  @SuppressWarnings("ReferenceEquality") // Statements and sessions keep these until they change.
  ValueFormat[] of(List<ResultColumn> wanted, FormatCodes asked) {
    if (wanted != columns || !asked.isSameAs(codes) || session.reportedSettings() != settings) {
      ValueFormat[] made = new ValueFormat[wanted.size()];
      for (int i = 0; i < made.length; i++) {
        made[i] = session.format(wanted.get(i).type(), asked.isBinary(i));
      }
      formats = made;
      columns = wanted;
      codes = asked;
      settings = session.reportedSettings();
    }
    return formats;
  }
}
