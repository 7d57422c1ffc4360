package io.isochron.loader.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.isochron.core.batch.LongVector;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Moments;
import io.isochron.pgvalues.TimeZones;
import io.isochron.pgvalues.ValueFormat;
import io.isochron.pgvalues.ValueFormats;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Refuses a clock time for a TIMESTAMPTZ, where COPY would have to guess the instant. */
final class LocalTimes {
  /** Each is also in use in China, Cuba, the Philippines, Arabia or Bangladesh. */
  private static final Set<String> SHARED_NAMES = Set.of("cst", "cdt", "pst", "ast", "bst");

  /** People write these all the year round, for whatever their clocks show. */
  private static final Set<String> WINTER_NAMES =
      Set.of(
          "nst", "ast", "est", "cst", "mst", "pst", "akst", "wet", "cet", "met", "mez", "eet",
          "acst", "aest", "nzst");

  private static final ValueFormat CLOCK = ValueFormats.text(DataType.TIMESTAMP, ZoneOffset.UTC);

  private LocalTimes() {}

  /**
   * @param text a date and a time, as COPY reads them
   * @param named the zone that the text ends in, or empty
   */
  static void requireOneInstant(String text, String named, ZoneId zone) {
    String name = named.toLowerCase(Locale.ROOT);
    if (WINTER_NAMES.contains(name)) {
      requireWinterIn(zone, named, text);
    }
    if (SHARED_NAMES.contains(name)) {
      requireUsedIn(zone, named, text);
      return;
    }
    ZoneId meant = named.isEmpty() ? zone : placeNamed(named);
    if (meant != null && !meant.getRules().isFixedOffset()) {
      requireShownOnce(clock(text), meant, text);
    }
  }

  /** Null for an offset, and for a name that COPY will refuse. */
  private static @Nullable ZoneId placeNamed(String name) {
    TimeZones.Meaning meaning =
        Character.isLetter(name.charAt(0)) ? TimeZones.inValue(name, ZoneOffset.UTC) : null;
    return meaning == null ? null : meaning.at(0);
  }

  static void requireShownOnce(LocalDateTime time, ZoneId zone, String text) {
    int times = zone.getRules().getValidOffsets(time).size();
    if (times != 1) {
      throw SqlState.INVALID_DATETIME.error(
          "the clocks in %s %s; write its offset, or give --as-written for the later of its two readings"
              .formatted(
                  zone,
                  (times == 0 ? "never showed \"%s\"" : "showed \"%s\" twice").formatted(text)));
    }
  }

  private static void requireWinterIn(ZoneId zone, String named, String text) {
    ZoneId usual = requireNonNull(TimeZones.inValue(named, ZoneOffset.UTC)).at(0);
    Instant instant = clock(text).atZone(usual).toInstant();
    ZoneRules rules = zone.getRules();
    if (rules.getStandardOffset(instant).equals(usual) && rules.isDaylightSavings(instant)) {
      throw SqlState.INVALID_DATETIME.error(
          "\"%s\" names winter time while the clocks in %s showed summer time; write an offset, or give --as-written if it is %s"
              .formatted(text, zone, usual));
    }
  }

  private static void requireUsedIn(ZoneId zone, String named, String text) {
    ZoneId usual = requireNonNull(TimeZones.inValue(named, ZoneOffset.UTC)).at(0);
    Instant instant = clock(text).atZone(usual).toInstant();
    ZoneRules rules = zone.getRules();
    if (!rules.getOffset(instant).equals(usual)
        && !rules.getStandardOffset(instant).equals(usual)) {
      throw SqlState.INVALID_DATETIME.error(
          "\"%s\" may mean more than one zone; write an offset, or if it is %s, give a --time-zone that has it, or --as-written"
              .formatted(text, usual));
    }
  }

  static LocalDateTime clock(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    LongVector micros = new LongVector(1);
    CLOCK.parse(bytes, 0, bytes.length, micros);
    return LocalDateTime.ofEpochSecond(
        Math.floorDiv(micros.get(0), Moments.SECOND), 0, ZoneOffset.UTC);
  }
}
