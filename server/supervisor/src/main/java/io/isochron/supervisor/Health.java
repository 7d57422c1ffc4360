package io.isochron.supervisor;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.core.run.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one view of how the nodes are doing, from what a {@link Watch} hears. Thread-safe.
 *
 * <p>A node that fails its polls for some seconds is down. Every quicker or finer verdict needs the
 * rest of the cluster to be doing well: where all are slow, healing would only add to the load. No
 * promise rests on any of them.
 */
final class Health {
  private static final Logger LOG = LoggerFactory.getLogger(Health.class);

  /** Being marked down only steers requests away from most nodes... */
  private static final Duration DOWN_AFTER = Duration.ofSeconds(2);

  /** ...but it costs a gateway its open writes. */
  private static final Duration GATEWAY_DOWN_AFTER = Duration.ofSeconds(5);

  /** Several processes do not stall together for this long, unless their machine does. */
  private static final Duration MACHINE_DOWN_AFTER = Duration.ofSeconds(1);

  /** The past that counts, in tenths of the least wait for an absent node. */
  private static final int WINDOW_TENTHS = 45;

  /** Only so many tenths of one absence count, so that it takes three for a node to ail. */
  private static final int ABSENCE_TENTHS = 8;

  // Shares of that past.
  private static final double AILING_AWAY = 0.4;
  private static final double AILING_BEHIND = 0.6;
  private static final double WELL = 0.1;

  /** What is remembered of a node, over all its runs. */
  private final class Chart {
    final Tally away = new Tally(window);
    final Tally behind = new Tally(window);
    boolean hasAnswered;
    boolean isAiling;

    /** It doubles with each relapse, since a node that holds nothing may only seem well. */
    Duration rest = Duration.ZERO;

    long lastAiledAt;
  }

  private final SupervisorSettings.Healing settings;
  private final Scheduler scheduler;
  private final Watch watch;
  private final Duration window;
  private final Map<String, Chart> charts = new HashMap<>();
  private final Set<String> silentMachines = new TreeSet<>();
  private Lags lags;

  Health(SupervisorSettings.Healing settings, Scheduler scheduler, Watch watch) {
    this.settings = settings;
    this.scheduler = scheduler;
    this.watch = watch;
    window = tenths(WINDOW_TENTHS);
    lags = new Lags(watch, settings.earliest());
  }

  private Duration tenths(int count) {
    return settings.earliest().multipliedBy(count).dividedBy(10);
  }

  /** Polls the nodes, and judges them by the answers to the round before. Does not block. */
  synchronized void poll(CatalogState state) {
    Duration watched = watch.poll(state);
    long now = scheduler.nanoTime();
    Set<String> lagging = lags.lagging(state, now);
    charts.keySet().retainAll(state.nodes().keySet());
    Map<String, List<Node>> machines = new TreeMap<>();
    for (Node node : state.nodes().values()) {
      Chart chart = chart(node);
      Contact contact = watch.contact(node);
      Duration silence = contact.silence();
      chart.hasAnswered |= contact.isAnswering();
      boolean isAway = silence.isPositive() && silence.compareTo(tenths(ABSENCE_TENTHS)) <= 0;
      chart.away.pass(now, watched, chart.hasAnswered && isAway);
      chart.behind.pass(now, watched, lagging.contains(node.name()));
      if (node.boot() > 0) {
        machines.computeIfAbsent(node.machine(), _ -> new ArrayList<>()).add(node);
      }
    }
    silentMachines.retainAll(machines.keySet());
    machines.forEach((machine, nodes) -> judgeMachine(machine, nodes, state));
    state.nodes().values().stream().filter(Node::isEngine).forEach(it -> judge(it, state, now));
  }

  synchronized void forget() {
    watch.forget();
    charts.clear();
    silentMachines.clear();
    lags = new Lags(watch, settings.earliest());
  }

  private Chart chart(Node node) {
    return charts.computeIfAbsent(node.name(), _ -> new Chart());
  }

  /** A lone node that refuses connections has a machine that runs, and is probably restarting. */
  private void judgeMachine(String machine, List<Node> nodes, CatalogState state) {
    Node first = nodes.getFirst();
    if (!nodes.stream().allMatch(node -> hasBeenSilentFor(node, MACHINE_DOWN_AFTER))) {
      silentMachines.remove(machine);
    } else if (!silentMachines.contains(machine)
        && (nodes.size() > 1 || !first.up() && watch.contact(first).hasTimedOut())
        && areOthersWell(first, state)) {
      silentMachines.add(machine);
      LOG.warn("machine {} has fallen silent", machine);
    }
  }

  private void judge(Node node, CatalogState state, long now) {
    Chart chart = chart(node);
    Duration since = Duration.ofNanos(now - chart.lastAiledAt);
    boolean flaps = chart.away.share() >= AILING_AWAY;
    boolean lags = chart.behind.share() >= AILING_BEHIND;
    if (chart.isAiling) {
      if (flaps || lags) {
        chart.lastAiledAt = now;
      } else if (since.compareTo(chart.rest) >= 0) {
        chart.isAiling = false;
        LOG.info(
            "{} has been well for {} s, and may have copies again", node.name(), since.toSeconds());
      }
    } else if ((flaps || lags) && arePeersWell(node, state) && areOthersWell(node, state)) {
      boolean isRelapse = since.compareTo(chart.rest.plus(settings.latest())) < 0;
      chart.rest = Collections.max(List.of(window, chart.rest.multipliedBy(isRelapse ? 2 : 0)));
      chart.isAiling = true;
      chart.lastAiledAt = now;
      LOG.warn(
          "{} {}, so its copies are made again where there is room",
          node.name(),
          flaps ? "is away for much of the time" : "does not keep up as its engine's others do");
    }
  }

  /** Whether most nodes that could take its copies are well themselves. */
  private boolean arePeersWell(Node node, CatalogState state) {
    return holdsForMost(
        state,
        other -> other.role().equals(node.role()) && !other.machine().equals(node.machine()),
        other -> chart(other).behind.share() < WELL && chart(other).away.share() < WELL);
  }

  /** Engine nodes bear most of the load, so idle gateways must not outvote them. */
  private boolean areOthersWell(Node node, CatalogState state) {
    Predicate<Node> isElsewhere = other -> !other.machine().equals(node.machine());
    Predicate<Node> isPrompt =
        other -> chart(other).away.share() < WELL && watch.contact(other).silence().isZero();
    return holdsForMost(state, isElsewhere, isPrompt)
        && holdsForMost(state, isElsewhere.and(Node::isEngine), isPrompt);
  }

  /** Those that have been given up have no say. */
  private boolean holdsForMost(CatalogState state, Predicate<Node> among, Predicate<Node> test) {
    return state.nodes().values().stream()
            .filter(node -> node.up() && among.test(node) && !chart(node).isAiling)
            .mapToInt(node -> test.test(node) ? 1 : -1)
            .sum()
        > 0;
  }

  private boolean hasBeenSilentFor(Node node, Duration span) {
    return watch.contact(node).silence().compareTo(span) >= 0;
  }

  /** Whether a node has answered nothing for so long, while most others have been prompt. */
  synchronized boolean isSilentAlone(Node node, Duration span, CatalogState state) {
    return hasBeenSilentFor(node, span) && areOthersWell(node, state);
  }

  /** Whether a node is marked down, and has failed its polls for so long. */
  boolean hasBeenAwayFor(Node node, Duration span) {
    return !node.up() && watch.contact(node).hasBeenAwayFor(span);
  }

  /** The engine nodes that come and go, or are slow, and should hold nothing for now. */
  synchronized Set<String> ailing(CatalogState state) {
    return engineNodes(state, node -> chart(node).isAiling);
  }

  /** Those whose whole machine is silent, and which no shard that is being written waits for. */
  synchronized Set<String> cutOff(CatalogState state) {
    return engineNodes(
        state,
        node ->
            !node.up()
                && silentMachines.contains(node.machine())
                && hasBeenSilentFor(node, tenths(1)));
  }

  private static Set<String> engineNodes(CatalogState state, Predicate<Node> which) {
    return state.nodes().values().stream()
        .filter(node -> node.isEngine() && which.test(node))
        .map(Node::name)
        .collect(Collectors.toUnmodifiableSet());
  }

  /** The commands that bring the catalog's view of who is up in line with this one. */
  synchronized List<Command> marks(CatalogState state) {
    List<Command> marks = new ArrayList<>();
    for (Node node : state.nodes().values()) {
      Boot boot = node.currentBoot();
      Contact contact = watch.contact(node);
      if (contact.hasFailedFor(node.role().equals(Node.GATEWAY) ? GATEWAY_DOWN_AFTER : DOWN_AFTER)
          || node.isEngine() && silentMachines.contains(node.machine())) {
        // A gateway may have opened a write after it was marked down, and only then died.
        if (node.up()
            || state.sessions().hasLocksOf(boot)
            || state.writes().values().stream()
                .anyMatch(it -> it.gateway().equals(boot) || it.streams().containsValue(boot))) {
          marks.add(new Command.Mark(boot, false));
        }
      } else if (!node.up() && contact.isAnswering() && contact.silence().isZero()) {
        marks.add(new Command.Mark(boot, true));
      }
    }
    return marks;
  }
}
