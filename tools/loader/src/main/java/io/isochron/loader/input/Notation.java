package io.isochron.loader.input;

import io.isochron.client.wire.WireConnection.Field;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.loader.input.Dialect.DateOrder;
import io.isochron.loader.input.Dialect.DecimalMark;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How a load writes its numbers and dates, where no option says. All its files have one decimal
 * mark and one order of day and month, so values that show different ones are refused. A value that
 * could be read either way is settled only by values of its own column that are spelt like it.
 * Thread-safe.
 */
final class Notation {
  /** Takes a value of a column that is not text. */
  interface Cell {
    void accept(Field column, String value, Supplier<String> place);
  }

  /** The first value that showed something. */
  private record Witness(Object shown, String value, String place) {}

  /** The values of a column that are spelt alike, and so seem to come from one source. */
  private record Group(String column, String spelling) {}

  /** What all the values of a group show. */
  private static final class Tally {
    long clear;
    long unclear;
    boolean hasClearPoint;
    boolean hasClearComma;
    boolean hasUngrouped;

    /** The union of {@link Dates.Spelling#padding}. */
    int padding;
  }

  private static final String MARK_OPTION = "--decimal point or comma";

  private final Dialect dialect;
  private final boolean seesAll;
  private final boolean pointIsUsual;
  private final Consumer<Cell> everyCell;
  private final Consumer<String> notes;
  private final AtomicReference<@Nullable Witness> mark = new AtomicReference<>();
  private final AtomicReference<@Nullable Witness> order = new AtomicReference<>();
  private final Map<String, String> currencies = new ConcurrentHashMap<>();
  private volatile @Nullable Map<Group, Tally> tallies;

  /**
   * @param seesAll false where the load has further files, for other deltas
   * @param pointIsUsual whether 1.234 has a fraction unless some value shows otherwise
   * @param everyCell makes a pass over all the files, which is done at most once
   */
  Notation(
      Dialect dialect,
      boolean seesAll,
      boolean pointIsUsual,
      Consumer<Cell> everyCell,
      Consumer<String> notes) {
    this.dialect = dialect;
    this.seesAll = seesAll;
    this.pointIsUsual = pointIsUsual;
    this.everyCell = everyCell;
    this.notes = notes;
  }

  /** Takes note of a value, and refuses it if it contradicts an earlier one. Errors have places. */
  boolean witness(Field column, String value, Supplier<String> place) {
    return switch (column.type().kind()) {
      case SMALLINT, INTEGER, BIGINT, DECIMAL, DOUBLE ->
          dialect.decimal() == null
              && agree(mark, Numbers.markShown(value), value, place, MARK_OPTION);
      case DATE, TIMESTAMP, TIMESTAMPTZ ->
          dialect.dateOrder() == null
              && agree(order, Dates.orderShown(value), value, place, "--date-order dmy or mdy");
      default -> false;
    };
  }

  /** Takes note of a number whose point goes to COPY as it is, and so is the decimal mark. */
  void takeForPoint(String value, Supplier<String> place) {
    if (dialect.decimal() == null) {
      agree(mark, DecimalMark.POINT, value, place, MARK_OPTION);
    }
  }

  private boolean agree(
      AtomicReference<@Nullable Witness> first,
      @Nullable Object shown,
      String value,
      Supplier<String> place,
      String option) {
    if (shown == null) {
      return false;
    }
    if (!seesAll && shown != DecimalMark.POINT) {
      throw refusal(place, "a load in several deltas needs %s for \"%s\"".formatted(option, value));
    }
    Witness known = first.get();
    if (known == null) {
      known = first.compareAndExchange(null, new Witness(shown, value, place.get()));
    }
    if (known != null && !known.shown.equals(shown)) {
      throw refusal(
          place,
          "\"%s\" is written another way than \"%s\" in %s; correct one, or load the files apart with %s"
              .formatted(value, known.value, known.place, option));
    }
    return true;
  }

  private static IsochronException refusal(Supplier<String> place, String problem) {
    return SqlState.BAD_COPY_FORMAT.error(place.get() + ": " + problem);
  }

  /**
   * The mark for a number such as 1,234 or 1.234, or null if nothing settles it.
   *
   * @param usual false if the value itself gives reason to doubt that a point is the mark
   */
  @Nullable DecimalMark markFor(Field column, String value, boolean usual) {
    Tally tally = tally(new Group(column.name(), Numbers.spelling(value)));
    Witness witness = mark.get();
    DecimalMark shown = witness == null ? null : (DecimalMark) witness.shown;
    boolean hasPoint = value.indexOf('.') >= 0;
    if (hasPoint && usual && pointIsUsual && shown != DecimalMark.COMMA) {
      return DecimalMark.POINT;
    }
    boolean inThousands = hasPoint == (shown == DecimalMark.COMMA);
    boolean settled =
        (hasPoint ? tally.hasClearPoint : tally.hasClearComma)
            || tally.clear > tally.unclear && !tally.hasUngrouped
            || inThousands && TableColumns.isWhole(column);
    if (settled && shown == DecimalMark.COMMA) {
      notes.accept("the numbers show that the decimal mark is a comma");
    }
    return settled ? shown : null;
  }

  /** Whether 1.250 has a fraction in any column, as in an export. */
  boolean trustsPoints() {
    return dialect.asWritten();
  }

  /** The order for a date such as 03/04/2027, or null if nothing settles it. */
  @Nullable DateOrder orderFor(Field column, String value) {
    Tally tally = tally(new Group(column.name(), Dates.spelling(value).form()));
    Witness witness =
        tally.clear > 0 && !Dates.Spelling.isMixed(tally.padding) ? order.get() : null;
    return witness == null ? null : (DateOrder) witness.shown;
  }

  /** The first currency sign that the column was seen with, which may be this one. */
  String currency(Field column, String sign) {
    return currencies.computeIfAbsent(column.name(), _ -> sign);
  }

  private Tally tally(Group group) {
    Map<Group, Tally> known = tallies;
    Tally tally = (known == null ? survey() : known).get(group);
    return tally == null ? new Tally() : tally;
  }

  private synchronized Map<Group, Tally> survey() {
    Map<Group, Tally> known = tallies;
    if (known != null) {
      return known;
    }
    Map<Group, Tally> found = new HashMap<>();
    Map<String, KnownDays> days = new HashMap<>();
    everyCell.accept(
        (column, value, place) -> {
          if (TableColumns.isMoment(column)) {
            var _ =
                days.computeIfAbsent(column.name(), _ -> new KnownDays(true))
                    .read(value, _ -> countDate(found, column, value, place));
          } else {
            var _ = count(found, column, value, place);
          }
        });
    tallies = found;
    return found;
  }

  /** Returns the value. */
  private String count(
      Map<Group, Tally> found, Field column, String value, Supplier<String> place) {
    if (TableColumns.isMoment(column)) {
      return countDate(found, column, value, place);
    } else if (column.type().isArray()) {
      return MomentArrays.map(column, value, (it, element) -> count(found, element, it, place));
    } else if (column.type().kind() == DataType.Kind.INTERVAL) {
      return Intervals.map(column, value, (it, amount) -> count(found, amount, it, place));
    } else if (TableColumns.isNumber(column)) {
      Group group = new Group(column.name(), Numbers.spelling(value));
      countNumber(
          found.computeIfAbsent(group, _ -> new Tally()), value, witness(column, value, place));
    }
    return value;
  }

  /** Returns the value. Only whether any date is clear matters, so a day may be counted once. */
  private String countDate(
      Map<Group, Tally> found, Field column, String value, Supplier<String> place) {
    Dates.Spelling spelling = Dates.spelling(value);
    Tally tally =
        found.computeIfAbsent(new Group(column.name(), spelling.form()), _ -> new Tally());
    tally.clear += witness(column, value, place) ? 1 : 0;
    tally.padding |= spelling.padding();
    return value;
  }

  private static void countNumber(Tally tally, String value, boolean clear) {
    boolean point = value.indexOf('.') >= 0;
    boolean comma = value.indexOf(',') >= 0;
    tally.hasUngrouped = tally.hasUngrouped || Numbers.isUngrouped(value);
    if (!clear) {
      tally.unclear += point || comma ? 1 : 0;
    } else if (comma || !Numbers.lacksCents(value)) {
      tally.clear++;
      tally.hasClearPoint |= point;
      tally.hasClearComma |= comma;
    }
  }
}
