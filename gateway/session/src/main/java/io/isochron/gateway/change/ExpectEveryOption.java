package io.isochron.gateway.change;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Age;
import io.isochron.catalog.state.Table;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.gateway.settings.SettingValues;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The table option {@code expect_every}. */
final class ExpectEveryOption {
  static final String NAME = "expect_every";

  private ExpectEveryOption() {}

  /** Takes a time as a policy or as a setting does. No value resets it, as 0 does. */
  static Command.Definition set(Table table, @Nullable String value) {
    Duration span = value == null ? Duration.ZERO : parse(value);
    Format.requireVersion(5, NAME);
    return Command.SetPolicies.ofExpectEvery(table.id(), span);
  }

  private static Duration parse(String value) {
    try {
      Age age =
          value.matches("(?i).*(?:second|minute|hour|day|week)s? *") ? Age.parse(value) : null;
      return age == null
          ? SettingValues.parseSpan(value)
          : requireNonNull(age.unit()).getDuration().multipliedBy(age.amount());
    } catch (IsochronException e) {
      throw SqlState.INVALID_PARAMETER.error(
          "%s must be a time such as '5 minutes', not \"%s\"".formatted(NAME, value), e);
    }
  }
}
