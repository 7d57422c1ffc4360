package io.isochron.catalog.state;

import io.isochron.core.error.SqlState;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How far back a policy reaches.
 *
 * @param unit null to count deltas
 */
public record Age(int amount, @Nullable ChronoUnit unit) {
  private static final Pattern FORM =
      Pattern.compile("(\\d{1,9}) *(delta|second|minute|hour|day|week|month|year)s?");

  /** Reads a text such as {@code 7 days} or {@code 1000 deltas}. */
  public static Age parse(String text) {
    Matcher parts = FORM.matcher(text.strip().toLowerCase(Locale.ROOT));
    if (!parts.matches()) {
      throw SqlState.INVALID_PARAMETER.error(
          "\"%s\" is not an age; give a whole number of deltas, seconds, minutes, hours, days, weeks, months or years"
              .formatted(text));
    }
    String unit = parts.group(2).toUpperCase(Locale.ROOT);
    return new Age(
        Integer.parseInt(parts.group(1)),
        unit.equals("DELTA") ? null : ChronoUnit.valueOf(unit + "S"));
  }

  /** The moment this long before another, by the calendar in UTC; empty if this counts deltas. */
  public Optional<Instant> before(Instant now) {
    return Optional.ofNullable(unit)
        .map(it -> now.atOffset(ZoneOffset.UTC).minus(amount, it).toInstant());
  }

  @Override
  public String toString() {
    String units = unit == null ? "deltas" : unit.name().toLowerCase(Locale.ROOT);
    return amount + " " + (amount == 1 ? units.substring(0, units.length() - 1) : units);
  }
}
