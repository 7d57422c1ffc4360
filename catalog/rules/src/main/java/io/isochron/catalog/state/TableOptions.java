package io.isochron.catalog.state;

import io.isochron.core.bytes.Since;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The options of a table that concern neither its layout nor its history. A rebuild keeps them.
 *
 * @param readLease how long a gateway may read it without a proof. Off by default, since it rests
 *     on clocks and delays commits. It spares point reads on separate machines most of their
 *     messages, so set it for a table that is read far more often than it changes. See
 *     journal/read-leases.md
 * @param expectEvery how long it may go unchanged before its feed counts as stopped
 */
@Since(5)
public record TableOptions(@Nullable Duration readLease, @Nullable Duration expectEvery) {
  public static final TableOptions NONE = new TableOptions(null, null);

  public TableOptions withReadLease(@Nullable Duration length) {
    return new TableOptions(length, expectEvery);
  }

  public TableOptions withExpectEvery(@Nullable Duration span) {
    return new TableOptions(readLease, span);
  }
}
