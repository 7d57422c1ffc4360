package io.isochron.backup;

import io.isochron.catalog.Command;
import io.isochron.catalog.SiteCommand;
import io.isochron.catalog.machine.LostNumbers;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.Sequences;
import io.isochron.catalog.state.Site;
import io.isochron.client.Operator;
import io.isochron.client.OperatorMethods;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The sequences that a restore, a recovery or a failover has left in doubt. */
public final class StoppedSequences {
  private StoppedSequences() {}

  /** Moves counters of a cluster that still follows another, and so gives out no number yet. */
  public static void move(
      Operator operator, CatalogState state, Map<Integer, Sequences.Counter> moved) {
    Site.Upstream upstream = state.site().upstream();
    if (upstream != null && !moved.isEmpty()) {
      if (state.formatVersion() < 4) {
        var _ =
            operator.ask(OperatorMethods.SUBMIT, new Command.Upgrade(4)); // Its replay has none.
      }
      var replay = new SiteCommand.Replay(upstream.position(), List.of(), List.of(), moved);
      var _ = operator.ask(OperatorMethods.SUBMIT, new Command.OfSite(replay));
    }
  }

  /** A line for each, which tells the operator what to do. It blocks. */
  public static List<String> warnings(Operator operator) {
    CatalogState state = Backup.latest(new RetryingCalls(operator));
    Sequences all = state.sequences();
    // Below version 5 a sequence is stopped at its end.
    Stream<String> ended =
        all.byName().values().stream()
            .filter(
                it ->
                    state.formatVersion() < 5
                        && !it.options().cycles()
                        && all.counterOf(it).last() == it.options().end())
            .map(Sequence::name)
            .sorted();
    return Stream.concat(all.inDoubt().stream(), ended)
        .map(
            it ->
                "sequence \"%s\" is too narrow to skip the numbers that may have been lost, and gives none until you %s"
                    .formatted(it, LostNumbers.wayOn(state.access(), it)))
        .toList();
  }
}
