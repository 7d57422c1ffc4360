package io.isochron.loader.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.client.wire.WireConnection.Field;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.math.BigDecimal;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the lines of a file that would load, but look like a total or the start of a second file.
 */
final class Lookalikes {
  static final String WAY_OUT = "use --as-written if it is meant so";

  /** How the label of a total begins, in lower case. */
  static final List<String> TOTAL_WORDS =
      List.of(
          "total totals totaal totale totalt totaux subtotal subtotals sub sous grand sum summe summa suma somme gesamt gesamtsumme gesamtergebnis zwischensumme eindtotaal"
              .split(" "));

  private static final Pattern BARE = Pattern.compile("(?i)total|sum|summe|summa|suma|somme");
  private static final Pattern LABEL =
      Pattern.compile(
          "(?i)(?:(?:grand|sub|sous)[- ]?)?(?:totals?|totaal|totale|totalt|totaux|sum|summe|summa|suma|somme|gesamt(?:summe|ergebnis)?|zwischensumme|eindtotaal)(?<more>\\b.*)?");
  private static final Pattern NO_NAME =
      Pattern.compile("(?i)(?:[ :(][^\\p{L}]*(?:(?:rows|records)\\W*)?)?");
  private static final int LONGEST = 100;

  private final CsvFile file;
  private final List<@Nullable Field> fields;
  private final Set<String> names = new HashSet<>();
  private final double[] sums;

  /** The byte-order mark of UTF-8, as the file's encoding reads it. */
  private final String markOfUtf8;

  /** A row that is a total if it turns out to be the last. */
  private @Nullable Cells pending;

  Lookalikes(CsvFile file) {
    this.file = file;
    fields = file.layout.fields();
    markOfUtf8 = new String("\uFEFF".getBytes(UTF_8), file.dialect.encoding());
    sums = new double[fields.size()];
    file.layout.headerWords().forEach(name -> names.add(TableColumns.fold(name)));
  }

  /** Takes the next row, with the values that it would load. */
  void check(Cells row, @Nullable String[] values) {
    if (isHeader(row)) {
      throw refusal(row, "this looks like a header, as where files were joined");
    }
    Field leading = fields.getFirst();
    if (leading != null && TableColumns.isText(leading) && !row.quoted().get(0)) {
      if (row.get(0).startsWith("\uFEFF")) {
        throw refusal(row, "this begins with a byte-order mark, as where files were joined");
      }
      if (row.get(0).indexOf(Cells.DOS_END) == 0) {
        throw refusal(row, "this begins with a Ctrl-Z, as where files from DOS were joined");
      }
      if (row.get(0).startsWith(markOfUtf8)) {
        throw refusal(
            row,
            "this begins with the byte-order mark of UTF-8, though --encoding says "
                + file.dialect.encoding());
      }
    }
    String label = label(row);
    Matcher parts = TOTAL_WORDS.contains(firstWord(label)) ? LABEL.matcher(label) : null;
    boolean addsUp = false;
    boolean describes = false;
    for (int i = 0, count = 0; i < fields.size(); i++) {
      Field field = fields.get(i);
      String value = field == null ? null : values[count++];
      if (field != null && value != null && TableColumns.isNumber(field)) {
        double number = approximately(value);
        addsUp |= number != 0 && Math.abs(number - sums[i]) <= 1e-6 * Math.abs(number);
        sums[i] += number;
      } else if (value != null) {
        describes |= !Cells.strip(value).equals(label) && !value.isBlank();
      }
    }
    pending = null;
    if (parts != null && parts.matches()) {
      String more = parts.group("more");
      boolean nameless = more == null || NO_NAME.matcher(more).matches();
      // Total is also a company, and Total Logistics another.
      if (addsUp && (nameless || !describes && more != null && more.startsWith(" "))
          || nameless && !describes && !BARE.matcher(label).matches()) {
        throw total(row);
      }
      pending = nameless && !describes ? row : null;
    }
  }

  /** The rows have ended, or those of one of several joined files. */
  void end() {
    if (pending != null) {
      throw total(pending);
    }
  }

  private boolean isHeader(Cells row) {
    if (names.isEmpty() || row.filled() < Math.min(2, fields.size())) {
      return false;
    }
    Set<String> seen = new HashSet<>();
    for (String cell : row.values()) {
      // After a second file's byte-order mark, quotes pass for text.
      String name = TableColumns.fold(cell.replace("\"", ""));
      if (!name.isEmpty() && !(names.contains(name) && seen.add(name))) {
        return false;
      }
    }
    return true;
  }

  private static String label(Cells row) {
    for (String cell : row.values()) {
      String text = Cells.strip(cell);
      if (!text.isEmpty()) {
        return text;
      }
    }
    return "";
  }

  /** What is no number adds nothing here; COPY refuses it. */
  private static double approximately(String value) {
    try {
      return value.length() > LONGEST ? 0 : new BigDecimal(value).doubleValue();
    } catch (NumberFormatException e) {
      return 0;
    }
  }

  /** The first word of a name, in lower case. */
  static String firstWord(String name) {
    String text = Cells.strip(name).toLowerCase(Locale.ROOT);
    int end = 0;
    while (end < text.length() && text.charAt(end) >= 'a' && text.charAt(end) <= 'z') {
      end++;
    }
    return text.substring(0, end);
  }

  private IsochronException total(Cells row) {
    return refusal(row, "this looks like a total");
  }

  private IsochronException refusal(Cells row, String problem) {
    return SqlState.BAD_COPY_FORMAT.error(
        file.source.at("line " + row.line(), "", problem + "; remove it, or " + WAY_OUT));
  }
}
