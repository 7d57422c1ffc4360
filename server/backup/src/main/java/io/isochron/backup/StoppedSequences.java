package io.isochron.backup;

import io.isochron.catalog.machine.LostNumbers;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Sequence;
import io.isochron.client.Operator;
import io.isochron.client.OperatorMethods;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** The sequences that a restore, a recovery or a failover has left in doubt. */
public final class StoppedSequences {
  private static final String WARNING =
      "sequence \"%s\" is too narrow to skip the numbers that may have been lost; it gives none until you setval() it to the last one in use";

  private StoppedSequences() {}

  /** Ends a skip below version 5, and returns a line for each sequence that it stops. It blocks. */
  public static List<String> stopBelowVersion5(Operator operator, Instant lostSince) {
    CatalogState state = Backup.latest(new RetryingCalls(operator));
    List<String> lines = new ArrayList<>();
    if (state.formatVersion() < 5 && state.site().upstream() == null) {
      for (var move : LostNumbers.unpaced(state, Duration.between(lostSince, Instant.now()))) {
        var _ = operator.ask(OperatorMethods.SUBMIT, move);
        Sequence it = move.sequence();
        if (move.value() == it.options().end()) {
          lines.add(
              WARNING.formatted(it.name())
                  + "; it stood at %d, and is now at its end"
                      .formatted(state.sequences().counterOf(it).last()));
        }
      }
    }
    return lines;
  }

  /** The same after a recovery or a failover, whose gap tells when the loss began. */
  public static List<String> stopBelowVersion5(Operator operator) {
    var gaps = Backup.latest(new RetryingCalls(operator)).gaps().gaps();
    return gaps.isEmpty() ? List.of() : stopBelowVersion5(operator, gaps.getLast().from());
  }

  /** A line for each, which tells the operator what to do. It blocks. */
  public static List<String> warnings(Operator operator) {
    return Backup.latest(new RetryingCalls(operator)).sequences().inDoubt().stream()
        .map(WARNING::formatted)
        .toList();
  }
}
