package io.isochron.torture.faults;

import static io.isochron.torture.faults.Rig.CATALOG;
import static io.isochron.torture.faults.Rig.except;

import io.isochron.torture.clients.Auditor;
import io.isochron.torture.clients.Patience;
import io.isochron.torture.clients.Trial;
import io.isochron.torture.faults.Switchboard.Effect;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Strikes a cluster with faults in a random order. A commit is on two disks, so the cluster gets to
 * heal after each, and must.
 */
public final class Nemesis {
  private static final Duration GATEWAY_PAUSE = Duration.ofSeconds(6);

  /** Long enough for the timeouts at both ends. */
  private static final Duration LINK_CUT = Duration.ofSeconds(5);

  private static final int FLIPPED_FILES = 20;

  private final Rig rig;
  private final Trial trial;
  private final Auditor auditor;
  private final SplittableRandom random;
  private final Map<Fault, Integer> fired = new EnumMap<>(Fault.class);

  public Nemesis(Rig rig, Trial trial, Auditor auditor, SplittableRandom random) {
    this.rig = rig;
    this.trial = trial;
    this.auditor = auditor;
    this.random = random;
  }

  /**
   * Goes on for this long, and then until every kind has had its turn. Returns how often each
   * fired.
   */
  public Map<Fault, Integer> run(List<Fault> kinds, Duration time) {
    return run(kinds, time, auditor::awaitHealed);
  }

  /**
   * Strikes once beside large writes, which no engine is promised to keep level with. Says whether
   * it fired.
   */
  public boolean strikeAmongLargeWrites(Fault fault) {
    return !run(List.of(fault), Duration.ZERO, auditor::awaitHealedThoughSlow).isEmpty();
  }

  private Map<Fault, Integer> run(List<Fault> kinds, Duration time, Runnable awaitHealed) {
    long end = System.nanoTime() + time.toNanos();
    List<Fault> round = new ArrayList<>();
    for (int turn = 0; turn < kinds.size() || System.nanoTime() - end < 0; turn++) {
      if (round.isEmpty()) {
        round.addAll(kinds);
      }
      Fault fault = round.remove(random.nextInt(round.size()));
      strike(fault);
      if (random.nextInt(4) == 0 && !rig.running().isEmpty()) {
        strike(pick(Fault.PASSING));
      }
      Patience.sleep(Duration.ofMillis(random.nextInt(200, 2500)));
      rig.mend();
      awaitHealed.run();
      rig.requireNoneStopped();
      if (fault == Fault.FLIP_ENGINE_BITS) {
        auditor.examineEngines();
      }
    }
    return fired;
  }

  private void strike(Fault fault) {
    rig.note(fault.toString());
    if (inflict(fault)) {
      fired.merge(fault, 1, Integer::sum);
    }
  }

  /** Says whether it fired. The rig itself fails if a kill, a pause or a wipe has no effect. */
  private boolean inflict(Fault fault) {
    switch (fault) {
      case KILL -> some(rig.running(), 3).forEach(rig::kill);
      case KILL_LEADER -> rig.kill(rig.leader());
      case PAUSE -> some(rig.running(), 2).forEach(rig::pause);
      case PAUSE_LEADER -> rig.pause(rig.leader());
      case PAUSE_GATEWAY -> {
        rig.pause(pick(rig.nodes(Rig.GATEWAY)));
        Patience.sleep(GATEWAY_PAUSE);
      }
      case PARTITION -> {
        return fires(isolate(some(rig.nodes(), rig.nodes().size() / 2)));
      }
      case ISOLATE_LEADER -> {
        return fires(isolate(List.of(rig.leader())));
      }
      case ONE_WAY_PARTITION -> {
        return fires(cutOneWay());
      }
      case RESET_CONNECTIONS -> {
        return fires(
            rig.switchboard()
                .impose(Effect.RESET, (_, _) -> ThreadLocalRandom.current().nextInt(100) == 0));
      }
      case WIPE_ENGINE -> rig.wipe(pick(rig.engineNodes()));
      case WIPE_CATALOG -> rig.wipe(pick(rig.nodes(CATALOG)));
      case ROLL_BACK_ENGINE -> rig.rollBackDisk(withSavedDisk(pick(rig.engineNodes())));
      case ROLL_BACK_CATALOG -> rollBackCatalog();
      case FLIP_ENGINE_BITS -> {
        return flipEngineBits(pick(rig.engineNodes()));
      }
      case FLIP_CATALOG_BITS -> {
        return flipCatalogBit(pick(rig.nodes(CATALOG)));
      }
      case REPLACE_ENGINE -> replace(pick(rig.engineNodes()));
      case REPLACE_CATALOG -> replace(pick(rig.nodes(CATALOG)));
      case RESTART_ALL -> rig.killAll();
      case CUT_LINK -> {
        return cutLink();
      }
    }
    return true;
  }

  /** With other nodes down, a rule may meet no traffic. */
  private static boolean fires(Switchboard.Rule rule) {
    for (int i = 0; i < 100 && !rule.hasFired(); i++) {
      Patience.sleep(Duration.ofMillis(30));
    }
    return rule.hasFired();
  }

  private Switchboard.Rule isolate(List<String> side) {
    rig.note("cut " + side + " off");
    return rig.switchboard().cut(Flow.between(side, except(rig.nodes(), side)));
  }

  /** Two engine nodes may have nothing to say to each other, so one end is never an engine. */
  private boolean cutLink() {
    String one = random.nextBoolean() ? rig.leader() : pick(rig.nodes(Rig.GATEWAY));
    String other = pick(except(except(rig.nodes(), rig.nodes(Rig.GATEWAY)), List.of(one)));
    boolean fired = fires(rig.cutLink(one, other));
    Patience.sleep(LINK_CUT);
    return fired;
  }

  private Switchboard.Rule cutOneWay() {
    List<String> side = some(rig.nodes(), 3);
    List<String> rest = except(rig.nodes(), side);
    Map<String, Function<Flow, String>> ends =
        new TreeMap<>(
            Map.of(
                "bytes from",
                Flow::from,
                "bytes to",
                Flow::to,
                "calls from",
                Flow::caller,
                "calls to",
                Flow::called));
    var end = pick(List.copyOf(ends.entrySet()));
    rig.note("hold " + end.getKey() + " " + side);
    return rig.switchboard()
        .cut(Flow.between(side, rest).and(flow -> side.contains(end.getValue().apply(flow))));
  }

  /** Half the time it keeps an older copy, whose stages may long have been released. */
  private String withSavedDisk(String node) {
    if (random.nextBoolean() || !rig.hasSavedDisk(node)) {
      rig.saveDisk(node);
    }
    awaitCommits();
    return node;
  }

  private void awaitCommits() {
    long enough = trial.newest() + 10;
    rig.patience().until("writes commit", () -> trial.newest() >= enough);
  }

  private void rollBackCatalog() {
    String victim = withSavedDisk(pick(rig.nodes(CATALOG)));
    String behind = pick(except(rig.nodes(CATALOG), List.of(victim)));
    Switchboard.Rule lag = isolate(List.of(behind));
    awaitCommits();
    // Held frames would bring it up to date, so they are lost.
    List<String> whole = except(rig.nodes(CATALOG), List.of(victim, behind));
    Predicate<Flow> flows = Flow.between(whole, except(rig.nodes(), whole));
    rig.note("cut " + whole + " off");
    rig.switchboard().impose(Effect.RESET, (flow, _) -> flows.test(flow));
    rig.rollBackDisk(victim);
    lag.lift();
    rig.start(victim);
    Patience.sleep(Duration.ofSeconds(4));
  }

  /** Under a node that then runs on, or one that then starts and reads its files afresh. */
  private boolean flipEngineBits(String node) {
    if (random.nextBoolean()) {
      rig.pause(node);
    } else {
      rig.kill(node);
    }
    return rig.flipBits(node, FLIPPED_FILES, random.split());
  }

  /** A member heals only at a start, and may stop if it meets the damage before then. */
  private boolean flipCatalogBit(String node) {
    rig.pause(node);
    boolean flipped = rig.flipBits(node, 1, random.split());
    rig.resumeThenKill(node, Duration.ofMillis(random.nextInt(2000)));
    return flipped;
  }

  private void replace(String node) {
    if (random.nextBoolean()) {
      rig.kill(node);
    }
    rig.replace(node);
  }

  private <T> T pick(List<T> from) {
    return from.get(random.nextInt(from.size()));
  }

  private List<String> some(List<String> from, int most) {
    return Stream.generate(() -> pick(from)).limit(1L + random.nextInt(most)).distinct().toList();
  }
}
