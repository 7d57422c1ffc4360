package io.isochron.supervisor;

import io.isochron.catalog.Command;
import io.isochron.catalog.FailureDomains;
import io.isochron.catalog.Placement;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.capacity.Room;
import io.isochron.coordinator.capacity.SizeSurvey;
import io.isochron.coordinator.capacity.Sizes;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Follows the {@link Plan} for the shards, and forgets the leaving nodes that it has emptied. */
final class Repairs {
  /** All that a plan follows from. Commits change none of it. */
  private record Inputs(
      Map<String, Node> nodes,
      Set<String> lost,
      Placement.Borrowing borrowing,
      SizeSurvey sizes,
      boolean areSizesCurrent,
      List<List<String>> layout) {}

  private final Watch watch;
  private final Sizes sizes;
  private final Releases releases;
  private final Absences absences;
  private final Plan.Paces paces;
  private final Departures departures = new Departures();
  private Map<CopyId, Handovers.Mark> marks = Map.of();
  private Map<CopyId, Set<String>> replaced = Map.of();
  private @Nullable Inputs nothingDueUnder;

  Repairs(
      SupervisorSettings settings,
      Scheduler scheduler,
      Watch watch,
      Sizes sizes,
      Releases releases) {
    this.releases = releases;
    this.watch = watch;
    this.sizes = sizes;
    absences = new Absences(settings.healing(), watch);
    paces =
        new Plan.Paces(
            new MoveRateLimit(scheduler, settings.moveBytesPerSecond()),
            new MoveRateLimit(scheduler, settings.healing().bytesPerSecond()));
  }

  List<Command> due(CatalogState state) {
    List<Command> commands = new ArrayList<>(departures.due(state));
    SizeSurvey survey = sizes.latest();
    Inputs inputs = survey == null ? null : inputs(state, survey);
    if (inputs != null && !inputs.equals(nothingDueUnder)) {
      Handovers handovers = new Handovers(state, watch, marks);
      Plan plan =
          new Plan(
              state.tables().values(),
              new Placement(
                  state.nodes(),
                  FailureDomains.of(state),
                  inputs.lost,
                  down(state),
                  inputs.borrowing),
              inputs.sizes,
              new Room(inputs.sizes, state.nodes(), state.tables().values()),
              paces,
              handovers);
      replaced = plan.heal(replaced);
      if (inputs.areSizesCurrent) {
        plan.balance();
      }
      marks = handovers.marks();
      nothingDueUnder = plan.isFinal() ? inputs : null;
      if (!plan.moves().isEmpty()) {
        commands.addFirst(new Command.Place(plan.moves()));
      }
    }
    return commands;
  }

  /** One that has yet to start is expected at any moment. */
  private static Set<String> down(CatalogState state) {
    return state.nodes().values().stream()
        .filter(node -> !node.up() && node.boot() > 0)
        .map(Node::name)
        .collect(Collectors.toSet());
  }

  private Inputs inputs(CatalogState state, SizeSurvey survey) {
    List<List<String>> layout = new ArrayList<>();
    for (Table table : state.tables().values()) {
      layout.add(table.copies());
      table.shards().forEach(shard -> layout.add(shard.holders()));
    }
    return new Inputs(
        state.nodes(),
        absences.lost(state, survey),
        releases.isCrowded(state)
            ? Placement.Borrowing.FOR_ABSENT_NODES_TOO
            : Placement.Borrowing.FOR_WANT_OF_NODES,
        survey,
        sizes.isCurrent(state.nodes()),
        layout);
  }
}
