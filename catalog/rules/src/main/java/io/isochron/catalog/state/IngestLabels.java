package io.isochron.catalog.state;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The labels under which {@code ingest} keeps its offsets. They belong to the table that they name,
 * whoever ingests, and whichever tables a delta happens to change.
 */
public final class IngestLabels {
  private static final Pattern FORM =
      Pattern.compile("ingest \\S+ \\S+ into (\\d+\\.(\\d{1,9})) from partition \\d+ #\\d+");

  private IngestLabels() {}

  /** The table that a label belongs to, if it is one of these. */
  public static Optional<Table> tableOf(CatalogState state, @Nullable String label) {
    return Optional.ofNullable(label)
        .map(FORM::matcher)
        .filter(Matcher::matches)
        .flatMap(
            parts ->
                LogicalTable.ofGeneration(state, Integer.parseInt(parts.group(2)))
                    .filter(it -> it.origin().equals(parts.group(1))))
        .map(LogicalTable::latest);
  }
}
