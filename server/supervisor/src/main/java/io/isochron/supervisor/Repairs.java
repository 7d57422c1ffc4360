package io.isochron.supervisor;

import io.isochron.catalog.Command;
import io.isochron.catalog.FailureDomains;
import io.isochron.catalog.Placement;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.coordinator.capacity.Room;
import io.isochron.coordinator.capacity.SizeSurvey;
import io.isochron.coordinator.capacity.Sizes;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows the {@link Plan} for the shards, and forgets the leaving nodes that it has emptied. */
final class Repairs {
  /** Balancing looks at every shard, so it rests for this long, and so many times what it took. */
  private static final Duration BALANCE_PAUSE = Duration.ofMillis(400);

  private static final int BALANCE_DUTY = 10;

  /** All that a plan holds constant. */
  private record Basis(
      Map<String, Node> nodes,
      FailureDomains domains,
      Set<String> lost,
      Set<String> cutOff,
      Placement.Borrowing borrowing,
      SizeSurvey sizes) {}

  private record Current(Basis basis, Plan plan) {}

  private final Scheduler scheduler;
  private final Watch watch;
  private final Health health;
  private final Sizes sizes;
  private final Releases releases;
  private final Absences absences;
  private final Plan.Paces paces;
  private final Departures departures = new Departures();
  private final Map<CopyId, Set<String>> replaced = new HashMap<>();
  private Map<CopyId, Handovers.Mark> marks = Map.of();
  private @Nullable Current current;
  private Deadline nextBalance;

  Repairs(
      SupervisorSettings settings,
      Scheduler scheduler,
      Watch watch,
      Health health,
      Sizes sizes,
      Releases releases) {
    this.scheduler = scheduler;
    this.releases = releases;
    this.watch = watch;
    this.health = health;
    this.sizes = sizes;
    absences = new Absences(settings.healing(), health);
    paces =
        new Plan.Paces(
            new MoveRateLimit(scheduler, settings.moveBytesPerSecond()),
            new MoveRateLimit(scheduler, settings.healing().bytesPerSecond()));
    nextBalance = scheduler.deadline(Duration.ZERO);
  }

  List<Command> due(CatalogState state) {
    List<Command> commands = new ArrayList<>();
    SizeSurvey survey = sizes.latest();
    if (survey != null) {
      moves(state, survey).stream()
          .gather(Gatherers.windowFixed(Plan.MOST_MOVES))
          .forEach(moves -> commands.add(new Command.Place(moves)));
    }
    commands.addAll(departures.due(state));
    return commands;
  }

  /** Frees the plan's memory, in a member that does not lead. */
  void forget() {
    current = null;
  }

  private List<Command.Move> moves(CatalogState state, SizeSurvey survey) {
    Basis basis = basis(state, survey);
    if (current == null || !current.basis.equals(basis)) {
      current = new Current(basis, plan(basis, down(state)));
      replaced.keySet().removeIf(id -> !state.tables().containsKey(id.table()));
    }
    boolean mayBalance = nextBalance.hasPassed() && sizes.isCurrent(state.nodes());
    long began = scheduler.nanoTime();
    Handovers handovers = new Handovers(state, watch, marks);
    List<Command.Move> moves = current.plan.next(state.tables(), handovers, mayBalance);
    marks = handovers.marks();
    if (mayBalance) {
      nextBalance =
          scheduler.deadline(
              BALANCE_PAUSE.plusNanos(BALANCE_DUTY * (scheduler.nanoTime() - began)));
    }
    return moves;
  }

  private Plan plan(Basis basis, Set<String> down) {
    Function<Set<String>, Placement> without =
        excluded -> new Placement(basis.nodes, basis.domains, excluded, down, basis.borrowing);
    return new Plan(
        new Layout.Placements(
            without.apply(basis.lost), without.apply(union(basis.lost, basis.cutOff))),
        basis.sizes,
        new Room(basis.sizes, basis.nodes, List.of()),
        paces,
        replaced);
  }

  private static Set<String> union(Set<String> some, Set<String> others) {
    return Stream.concat(some.stream(), others.stream()).collect(Collectors.toSet());
  }

  /** One that has yet to start is expected at any moment. */
  private static Set<String> down(CatalogState state) {
    return state.nodes().values().stream()
        .filter(node -> !node.up() && node.boot() > 0)
        .map(Node::name)
        .collect(Collectors.toSet());
  }

  private Basis basis(CatalogState state, SizeSurvey survey) {
    return new Basis(
        state.nodes(),
        FailureDomains.of(state),
        union(absences.lost(state, survey), health.ailing(state)),
        health.cutOff(state),
        releases.isCrowded(state)
            ? Placement.Borrowing.FOR_ABSENT_NODES_TOO
            : Placement.Borrowing.FOR_WANT_OF_NODES,
        survey);
  }
}
