package io.isochron.executor.function;

import io.isochron.core.batch.Vector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType.Kind;
import io.isochron.core.schema.Moments;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.Month;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A template of {@code to_date} or {@code to_timestamp}. Unlike in PostgreSQL, the text must follow
 * it closely.
 */
final class TimeReader {
  private static final Pattern PART =
      Pattern.compile(
          "YYYY|MM|DD(?!D)|HH24|MI|SS(?!SS)|MONTH|Month|MON|Mon|yyyy|mm|dd(?!d)|hh24|mi|ss(?!ss)|month|mon|\"T\"|[-/.,: ]");

  private final String template;
  private final Map<String, Integer> groups = new HashMap<>();
  private final Pattern form;

  private TimeReader(String template) {
    this.template = template;
    StringBuilder regex = new StringBuilder(" *");
    Matcher part = PART.matcher(template);
    for (int at = 0; at < template.length(); at = part.end()) {
      if (!part.region(at, template.length()).lookingAt()) {
        throw unsupported();
      }
      String name = part.group().toUpperCase(Locale.ROOT);
      boolean delimited =
          part.end() == template.length() || !Character.isLetter(template.charAt(part.end()));
      if (name.length() == 1 || name.equals("\"T\"")) {
        regex.append(name.length() == 1 ? "[-/.,: ]" : "T");
        continue;
      }
      if (groups.put(name.startsWith("MON") ? "MM" : name, groups.size() + 1) != null) {
        throw unsupported();
      }
      regex.append(
          switch (name) {
            case "YYYY" -> delimited ? "(\\d{4,5})" : "(\\d{4})";
            case "MON", "MONTH" ->
                Stream.of(Month.values())
                    .map(it -> name.equals("MON") ? it.name().substring(0, 3) : it.name())
                    .collect(Collectors.joining("|", "(", ") *"));
            default -> delimited ? "(\\d\\d?)" : "(\\d\\d)";
          });
    }
    if (!groups.containsKey("YYYY")) {
      throw unsupported();
    }
    form = Pattern.compile(regex + " *", Pattern.CASE_INSENSITIVE);
  }

  static void addTo(Overloads table) {
    List<Kind> texts = List.of(Kind.TEXT, Kind.TEXT);
    table.add("to_date", texts, Kind.DATE, in -> read(in, time -> time.toLocalDate().toEpochDay()));
    table.add(
        "to_timestamp",
        texts,
        Kind.TIMESTAMPTZ,
        in ->
            read(
                in,
                time ->
                    Moments.toInstant(
                        time.toEpochSecond(ZoneOffset.UTC) * Moments.SECOND, in.zone())));
  }

  private static Vector read(Arguments in, ToLongFunction<LocalDateTime> value) {
    IntFunction<TimeReader> readers = in.template(1, TimeReader::new);
    return in.toLongs(row -> value.applyAsLong(readers.apply(row).read(in.text(0, row))));
  }

  private LocalDateTime read(String text) {
    Matcher fields = form.matcher(text);
    // Matching a long run of blanks would take time with the square of its length.
    if (text.length() > 2 * Arguments.MAX_TEMPLATE
        || !fields.matches()
        || field(fields, "YYYY", 0) == 0) {
      throw SqlState.INVALID_DATETIME.error(
          "\"%s\" does not follow the template \"%s\"".formatted(text, template));
    }
    try {
      return LocalDateTime.of(
          field(fields, "YYYY", 0),
          field(fields, "MM", 1),
          field(fields, "DD", 1),
          field(fields, "HH24", 0),
          field(fields, "MI", 0),
          field(fields, "SS", 0));
    } catch (DateTimeException e) {
      throw SqlState.DATETIME_OUT_OF_RANGE.error(
          "date/time field value out of range: \"" + text + '"', e);
    }
  }

  private int field(Matcher fields, String name, int absent) {
    Integer group = groups.get(name);
    if (group == null) {
      return absent;
    }
    String text = fields.group(group).toUpperCase(Locale.ROOT);
    return Character.isDigit(text.charAt(0))
        ? Integer.parseInt(text)
        : Stream.of(Month.values())
            .filter(it -> it.name().startsWith(text))
            .findFirst()
            .orElseThrow()
            .getValue();
  }

  private IsochronException unsupported() {
    return SqlState.NOT_SUPPORTED.error(
        "the template \"%s\" is not supported; use YYYY, and MM, Mon, Month, DD, HH24, MI or SS once each"
            .formatted(template));
  }
}
