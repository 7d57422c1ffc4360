package io.isochron.gateway.change;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Table;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.gateway.settings.SettingValues;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The table option {@code read_lease}. */
final class ReadLeaseOption {
  static final String NAME = "read_lease";

  private static final Duration SHORTEST = Duration.ofMillis(10);

  /** A commit may have to wait for so long. */
  private static final Duration LONGEST = Duration.ofSeconds(10);

  private ReadLeaseOption() {}

  /** No value resets it, as 0 and {@code off} do. */
  static Command.Definition set(Table table, @Nullable String value) {
    Duration length = value == null ? Duration.ZERO : parse(value);
    Format.requireVersion(5, NAME);
    return Command.SetPolicies.ofReadLease(table.id(), length);
  }

  private static Duration parse(String value) {
    String refusal =
        "%s must be off, or a time from 10ms to 10s such as '250ms', not \"%s\""
            .formatted(NAME, value);
    Duration length;
    try {
      length = value.equalsIgnoreCase("off") ? Duration.ZERO : SettingValues.parseSpan(value);
    } catch (IsochronException e) {
      throw SqlState.INVALID_PARAMETER.error(refusal, e);
    }
    if (!length.isZero() && (length.compareTo(SHORTEST) < 0 || length.compareTo(LONGEST) > 0)) {
      throw SqlState.INVALID_PARAMETER.error(refusal);
    }
    return length;
  }
}
