package io.isochron.loader.input;

import dev.hardwood.metadata.FileMetaData;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a Parquet file's footer says about its dates and times. The format counts days in the
 * Gregorian calendar, but Hive and older Spark count Julian days before 1582, and take other
 * offsets for zones before 1900. It leaves the meaning of an INT96 to each program.
 */
final class ParquetOrigin {
  private static final LocalDate FIRST_GREGORIAN_DAY = LocalDate.of(1582, 10, 15);
  private static final Instant GREGORIAN = Instant.parse("1582-10-16T00:00:00Z");
  private static final Instant STANDARD_TIME = Instant.parse("1900-01-01T00:00:00Z");

  private final boolean spark;
  private final boolean hive;
  private final boolean impala;
  private final boolean legacyDates;
  private final boolean legacyInt96;
  private final @Nullable ZoneId writersZone;

  ParquetOrigin(FileMetaData footer) {
    Map<String, String> keys = footer.keyValueMetadata();
    String program = Objects.toString(footer.createdBy(), "");
    String sparkVersion = Objects.toString(keys.get("org.apache.spark.version"), "");
    spark =
        !sparkVersion.isEmpty()
            || program.startsWith("parquet-mr")
                && keys.containsKey("org.apache.spark.sql.parquet.row.metadata");
    hive =
        keys.containsKey("writer.time.zone")
            || keys.containsKey("writer.date.proleptic")
            || footer.schema().getFirst().name().equals("hive_schema");
    impala = program.startsWith("impala");
    boolean beforeSpark3 = spark && sparkVersion.matches("|[012]\\..*");
    legacyDates =
        beforeSpark3
            || keys.containsKey("org.apache.spark.legacyDateTime")
            || hive && !"true".equals(keys.get("writer.date.proleptic"));
    legacyInt96 =
        beforeSpark3
            || sparkVersion.startsWith("3.0.")
            || keys.containsKey("org.apache.spark.legacyINT96")
            || hive
            || !spark && program.startsWith("parquet-mr");
    writersZone = zone(keys.get(hive ? "writer.time.zone" : "org.apache.spark.timeZone"));
  }

  /** Null if the footer names no zone that is known here. */
  private static @Nullable ZoneId zone(@Nullable String name) {
    try {
      return name == null ? null : ZoneId.of(name, ZoneId.SHORT_IDS);
    } catch (DateTimeException unknown) {
      return null;
    }
  }

  void requireOneCalendar(LocalDate date) {
    if (legacyDates && date.isBefore(FIRST_GREGORIAN_DAY)) {
      throw legacy("a date before 1582-10-15");
    }
  }

  void requireOneCalendar(Instant instant, boolean int96) {
    if ((int96 ? legacyInt96 : legacyDates) && instant.isBefore(STANDARD_TIME)) {
      boolean inUtc = writersZone != null && writersZone.normalized().equals(ZoneOffset.UTC);
      if (!inUtc || instant.isBefore(GREGORIAN)) {
        throw legacy("a time before " + (inUtc ? "1582-10-16" : "1900"));
      }
    }
  }

  /** Spark never moves a clock time to another calendar. */
  void requireOneCalendarForClock(LocalDate date) {
    if (hive) {
      requireOneCalendar(date);
    }
  }

  private IsochronException legacy(String what) {
    return SqlState.INVALID_DATETIME.error(
        "%s has two readings, since the file may be in the legacy calendar of %s; write it again %s, or give --as-written to count Gregorian days"
            .formatted(
                what,
                spark ? "Spark" : "Hive",
                spark
                    ? "in Spark 3.2 or later, with datetimeRebaseModeInWrite and int96RebaseModeInWrite CORRECTED"
                    : "with that column as text"));
  }

  /** Whether an INT96 is what some clock showed, and so no instant. */
  boolean int96IsClockTime() {
    return impala;
  }

  /** Whether every INT96 is an instant, in a load with this zone. */
  boolean int96IsInstant(ZoneId zone) {
    return spark || !impala && writersZone == null && zone.normalized().equals(ZoneOffset.UTC);
  }

  /**
   * Refuses an INT96 whose reading as an instant differs from its reading as a clock time.
   *
   * @param zone the load's
   * @param keepsInstant whether the column is a TIMESTAMPTZ
   */
  void requireOneZone(Instant instant, ZoneId zone, boolean keepsInstant) {
    if (spark) {
      return;
    }
    // Hive turns a clock time into an instant by the zone of the machine that writes.
    ZoneId writers = writersZone == null ? ZoneOffset.UTC : writersZone;
    if (zone.getRules().getOffset(instant).equals(writers.getRules().getOffset(instant))
        || keepsInstant && zone.normalized().equals(ZoneOffset.UTC)) {
      return;
    }
    throw SqlState.INVALID_DATETIME.error(
        "this INT96 may be an instant, or what the clocks showed in %s; give --time-zone %s, or --as-written to take it for an instant"
            .formatted(name(writers), name(writers)));
  }

  private static String name(ZoneId zone) {
    return zone.normalized().equals(ZoneOffset.UTC) ? "UTC" : zone.getId();
  }
}
