package io.isochron.loader.input;

import io.isochron.client.wire.WireConnection.Field;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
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
 * could be read either way is settled by its own column, never by another. Thread-safe.
 */
final class Notation {
  /** Takes a value of a column that is not text. */
  interface Cell {
    void accept(Field column, String value, Supplier<String> place);
  }

  /** The first value that showed something. */
  private record Witness(Object shown, String value, String place) {}

  /** What all the values of a column show. */
  private static final class Tally {
    long clear;
    long unclear;
    boolean hasClearPoint;
    boolean hasClearComma;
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
  private volatile @Nullable Map<String, Tally> tallies;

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
   * The mark for digits such as 1,234 or 1.234, or null if nothing settles it.
   *
   * @param usual false if the value itself gives reason to doubt that a point is the mark
   */
  @Nullable DecimalMark markFor(Field column, String digits, boolean usual) {
    Tally tally = tally(column);
    Witness witness = mark.get();
    DecimalMark shown = witness == null ? null : (DecimalMark) witness.shown;
    boolean hasPoint = digits.indexOf('.') >= 0;
    if (hasPoint && usual && pointIsUsual && shown != DecimalMark.COMMA) {
      return DecimalMark.POINT;
    }
    boolean inThousands = hasPoint == (shown == DecimalMark.COMMA);
    boolean settled =
        (hasPoint ? tally.hasClearPoint : tally.hasClearComma)
            || tally.clear > tally.unclear
            || inThousands && TableColumns.isWhole(column);
    if (settled && shown == DecimalMark.COMMA) {
      notes.accept("the numbers show that the decimal mark is a comma");
    }
    return settled ? shown : null;
  }

  /** The order for a date such as 03/04/2027, or null if nothing settles it. */
  @Nullable DateOrder orderFor(Field column) {
    Witness witness = tally(column).clear > 0 ? order.get() : null;
    return witness == null ? null : (DateOrder) witness.shown;
  }

  /** The first currency sign that the column was seen with, which may be this one. */
  String currency(Field column, String sign) {
    return currencies.computeIfAbsent(column.name(), _ -> sign);
  }

  private Tally tally(Field column) {
    Map<String, Tally> known = tallies;
    Tally tally = (known == null ? survey() : known).get(column.name());
    return tally == null ? new Tally() : tally;
  }

  private synchronized Map<String, Tally> survey() {
    Map<String, Tally> known = tallies;
    if (known != null) {
      return known;
    }
    Map<String, Tally> found = new HashMap<>();
    everyCell.accept(
        (column, value, place) -> {
          Tally tally = found.computeIfAbsent(column.name(), _ -> new Tally());
          boolean point = value.indexOf('.') >= 0;
          boolean comma = value.indexOf(',') >= 0;
          if (witness(column, value, place)) {
            tally.clear++;
            tally.hasClearPoint |= point;
            tally.hasClearComma |= comma;
          } else if (point || comma) {
            tally.unclear++;
          }
        });
    tallies = found;
    return found;
  }
}
