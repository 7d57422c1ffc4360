package io.isochron.pgvalues;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Moments;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Time zones by name, in any letter case. */
public final class TimeZones {
  /** What a name in a value means. An abbreviation may have meant other offsets at other times. */
  @FunctionalInterface
  public interface Meaning {
    /** The zone at about this many microseconds since 1970. */
    ZoneId at(long micros);
  }

  /** Common abbreviations, as in PostgreSQL's default set. */
  private static final Map<String, String> ABBREVIATIONS =
      pairs(
          """
      z=+00 ut=+00 wet=+00 bst=+01 cet=+01 met=+01 mez=+01 wat=+01 cest=+02 mest=+02 mesz=+02
      eet=+02 ist=+02 sast=+02 eat=+03 eest=+03 msk=+03 awst=+08 hkt=+08 sgt=Asia/Singapore jst=+09
      kst=+09 acst=+09:30 aest=+10 acdt=+10:30 aedt=+11 nzst=+12 nzdt=+13 ndt=-02:30 adt=-03
      brt=-03 nst=-03:30 ast=-04 edt=-04 est=-05 cdt=-05 cst=-06 mdt=-06 mst=-07 pdt=-07 pst=-08
      akdt=-08 akst=-09 hst=-10
      """);

  private static final String CHINA_AND_CUBA =
      "Shanghai,Chongqing,Chungking,Harbin,Macao,Macau,Taipei,PRC,ROC,Havana,Cuba";

  /**
   * The zones, by the last part of their names, in which an abbreviation has had another meaning.
   * From version 18 PostgreSQL prefers the session zone's meaning, and before that it does not.
   */
  private static final Map<String, String> OTHER_MEANINGS =
      pairs(
          """
      ast=Anchorage,Alaska acst=Adelaide,Broken_Hill,Darwin,North,South,Yancowinna
      kst=Pyongyang,Seoul,ROK ist=Calcutta,Kolkata,Eire,Dublin mst=Moscow,W-SU pst=Manila pdt=Manila
      sast=Gaborone,Johannesburg,Maseru,Mbabane,Windhoek nzst=South_Pole,McMurdo,NZ,Auckland
      bst=Adak,Atka,La_Paz,Nome,Bermuda,Aleutian ndt=Goose_Bay,St_Johns,Newfoundland
      nst=Adak,Atka,Aleutian,Nome,Goose_Bay,St_Johns,Newfoundland,Amsterdam wet=Luxembourg
      hst=Honolulu,Johnston,Hawaii cst=%1$s cdt=%1$s
          msk=Chisinau,Kaliningrad,Kiev,Kyiv,Minsk,Riga,Simferopol,Tallinn,Tiraspol,Uzhgorod,Vilnius,Zaporozhye
      """
              .formatted(CHINA_AND_CUBA));

  /** The zones that the JDK knows only as aliases. */
  private static final Map<String, String> ALIASES =
      pairs("est=-05 mst=-07 hst=-10 roc=Asia/Taipei");

  private static final Map<String, String> IDS =
      ZoneId.getAvailableZoneIds().stream()
          .collect(Collectors.toUnmodifiableMap(id -> id.toLowerCase(Locale.ROOT), id -> id));

  private static final ZoneId MOSCOW = ZoneId.of("Europe/Moscow");

  private static final Pattern POSIX =
      Pattern.compile("[A-Za-z]{0,6}([+-]?)(\\d{1,2})(?::([0-5]\\d))?");

  private TimeZones() {}

  private static Map<String, String> pairs(String text) {
    return Stream.of(text.strip().split("\\s+", -1))
        .map(pair -> pair.split("=", 2))
        .collect(Collectors.toUnmodifiableMap(pair -> pair[0], pair -> pair[1]));
  }

  /**
   * The zone that a setting such as {@code Europe/Oslo}, {@code CET} or {@code UTC+3} means, or
   * null. An offset in this form counts west.
   */
  public static @Nullable ZoneId named(String name) {
    String lower = name.toLowerCase(Locale.ROOT);
    String id = IDS.getOrDefault(lower, ALIASES.get(lower));
    if (id != null) {
      return ZoneId.of(id);
    }
    Matcher posix = POSIX.matcher(name);
    if (!posix.matches()) {
      return null;
    }
    int seconds =
        3600 * Integer.parseInt(posix.group(2))
            + (posix.group(3) == null ? 0 : 60 * Integer.parseInt(posix.group(3)));
    return seconds > ZoneOffset.MAX.getTotalSeconds()
        ? null
        : ZoneOffset.ofTotalSeconds(posix.group(1).equals("-") ? seconds : -seconds);
  }

  /**
   * What a name means in a timestamp or after AT TIME ZONE, or null. An abbreviation comes first
   * there, so {@code CET} has no summer time.
   */
  public static @Nullable Meaning inValue(String name, ZoneId session) {
    String lower = name.toLowerCase(Locale.ROOT);
    String usual = ABBREVIATIONS.get(lower);
    ZoneId zone = usual == null ? named(name) : ZoneId.of(usual);
    if (zone == null) {
      return null;
    }
    if (lower.equals("msk")) {
      return micros -> moscowTime(zone, session, micros);
    }
    if (!hasOtherMeaning(lower, session)) {
      return _ -> zone;
    }
    return micros -> {
      Instant time = instant(micros);
      ZoneRules rules = session.getRules();
      // Cuba's standard time has the offset of Chicago's summer time.
      boolean agrees =
          lower.equals("cdt")
              ? rules.isDaylightSavings(time) && rules.getOffset(time).equals(zone)
              : rules.getOffset(time).equals(zone)
                  || micros >= 0 && rules.getStandardOffset(time).equals(zone);
      if (!agrees) {
        throw ambiguous(name, session);
      }
      return zone;
    };
  }

  private static boolean hasOtherMeaning(String abbreviation, ZoneId zone) {
    String place = zone.getId().substring(zone.getId().lastIndexOf('/') + 1);
    return List.of(OTHER_MEANINGS.getOrDefault(abbreviation, "").split(",", -1)).contains(place);
  }

  /** MSK was an hour further east from 2011 to 2014, though not in all the zones that use it. */
  private static ZoneId moscowTime(ZoneId usual, ZoneId session, long micros) {
    int year = instant(micros).atOffset(ZoneOffset.UTC).getYear();
    if (year < 2011 || year > 2014) {
      return usual;
    }
    if (hasOtherMeaning("msk", session)) {
      throw ambiguous("MSK", session);
    }
    return MOSCOW;
  }

  private static Instant instant(long micros) {
    return Instant.ofEpochSecond(Math.floorDiv(micros, Moments.SECOND));
  }

  private static IsochronException ambiguous(String name, ZoneId session) {
    return SqlState.INVALID_DATETIME.error(
        "\"%s\" has two meanings where the time zone is %s; write an offset or a zone's full name"
            .formatted(name.toUpperCase(Locale.ROOT), session));
  }
}
