package io.isochron.torture;

import io.isochron.client.Sql;
import io.isochron.core.error.SqlState;
import io.isochron.loader.input.Dialect;
import io.isochron.loader.load.Check;
import io.isochron.loader.load.Load;
import io.isochron.loader.load.Loader;
import io.isochron.torture.clients.Broken;
import io.isochron.torture.clients.Patience;
import io.isochron.torture.faults.Flow;
import io.isochron.torture.faults.Frame;
import io.isochron.torture.faults.Rig;
import io.isochron.torture.faults.Switchboard;
import io.isochron.torture.faults.Switchboard.Effect;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Loads of two tables, with checks, whose gateway is killed or frozen at each of their steps. A
 * load gives every row its own number, so one query shows what a reader sees of which load.
 */
final class CheckedLoads {
  private static final List<String> TABLES = List.of("crates", "items");
  private static final int FILES = 3;
  private static final int FILE_ROWS = 8_000;
  private static final int ROWS = FILES * FILE_ROWS;
  private static final String BOTH =
      "(SELECT n, kg FROM crates UNION ALL SELECT n, kg FROM items) t";
  private static final String SEEN =
      "SELECT n || ':' || count(*) || ':' || min(kg) FROM " + BOTH + " GROUP BY n";

  private static final String WAITING =
      "SELECT pid FROM pg_stat_activity WHERE state = 'active' AND query LIKE 'DECLARE%await_delta_after%'";

  private enum Kind {
    GOOD,
    BAD,
    DRY
  }

  private enum Step {
    PARTS,
    CONSTRAINTS,
    CHECK,
    COMMIT,
    COMMITTED;

    boolean isReached(Flow flow, Frame frame) {
      return switch (this) {
        case PARTS -> TroubledLoads.isChunks(flow, frame);
        case CONSTRAINTS -> !flow.replies() && frame.names("peek");
        case CHECK -> false;
        case COMMIT, COMMITTED -> TroubledLoads.isCommit(flow, frame);
      };
    }
  }

  private final Run run;
  private final Rig rig;
  private final AtomicLong reads = new AtomicLong();

  /** For each load that was saved, its number and its delta. */
  private final List<String> saved = new ArrayList<>();

  private int number;

  /** The loads that were meant to be saved, and the last that is known to be. */
  private final List<Integer> good = new CopyOnWriteArrayList<>();

  private volatile int surely;
  private volatile boolean isOver;

  private CheckedLoads(Run run, Rig rig) {
    this.run = run;
    this.rig = rig;
  }

  static void play(Run run) throws IOException {
    new CheckedLoads(run, run.start(Map.of(), true)).play();
  }

  private void play() throws IOException {
    rig.run(
        "CREATE TABLE IF NOT EXISTS crates (id INT PRIMARY KEY, n INT, kg INT) WITH (shards = 4)");
    rig.run(
        "CREATE TABLE IF NOT EXISTS items (id INT PRIMARY KEY REFERENCES crates, n INT, kg INT) WITH (shards = 4)");
    rig.run("CREATE TABLE IF NOT EXISTS gate (n INT PRIMARY KEY) WITH (shards = 1)");
    finish(Kind.GOOD, start(Kind.GOOD, List.of()));
    List<CompletableFuture<Void>> readers =
        IntStream.range(0, rig.nodes(Rig.GATEWAY).size())
            .mapToObj(
                gateway ->
                    CompletableFuture.runAsync(() -> read(gateway), Thread::startVirtualThread))
            .toList();
    long end = System.nanoTime() + Duration.ofSeconds(run.options.seconds).toNanos();
    int turn = run.random.nextInt(Kind.values().length);
    try {
      do {
        for (Step step : Step.values()) {
          for (boolean kills : List.of(true, false)) {
            boolean needsCommit = step == Step.COMMIT || step == Step.COMMITTED;
            strike(
                needsCommit ? Kind.GOOD : Kind.values()[turn++ % Kind.values().length],
                step,
                kills);
            readers.stream().filter(CompletableFuture::isDone).forEach(CompletableFuture::join);
          }
        }
        turn++;
      } while (System.nanoTime() - end < 0);
    } finally {
      isOver = true;
    }
    readers.forEach(CompletableFuture::join);
    audit();
  }

  private void strike(Kind kind, Step step, boolean kills) throws IOException {
    Switchboard network = rig.switchboard();
    Switchboard.Rule held = network.impose(Effect.DETAIN, step::isReached);
    // This check finds nothing, but lasts until the next delta.
    String latest = rig.ask("SELECT read_delta()").getFirst();
    Check waiting =
        new Check("waiting", "SELECT 1 WHERE await_delta_after(%s) < 0".formatted(latest));
    CompletableFuture<Long> load = start(kind, step == Step.CHECK ? List.of(waiting) : List.of());
    String open = "SELECT gateway FROM sys.writes WHERE label = 'checked-%d'".formatted(number);
    rig.patience()
        .until(
            "the load reaches its step",
            () ->
                held.hasFired()
                    || load.isDone()
                    || step == Step.CHECK && !rig.ask(WAITING).isEmpty());
    List<String> owners = rig.ask(open);
    Broken.unless(owners.size() == 1, "a load that was held up has the writes " + owners);
    String owner = owners.getFirst();
    run.note("load %d is %s, and at %s".formatted(number, kind, step));
    if (step == Step.COMMITTED) {
      int other = 1 - rig.nodes(Rig.GATEWAY).indexOf(owner);
      network.cut(flow -> flow.to().equals(owner));
      held.lift();
      rig.patience().until("it commits", () -> rig.ask(other, open).isEmpty());
    }
    if (kills) {
      rig.kill(owner);
    } else {
      rig.pause(owner);
    }
    // What the lost gateway has sent arrives at once, or else only when the load is over.
    if (run.random.nextBoolean()) {
      network.impose(
          Effect.DETAIN, (flow, frame) -> flow.from().equals(owner) && step.isReached(flow, frame));
    }
    held.lift();
    if (step == Step.CHECK) {
      rig.run("UPSERT INTO gate VALUES (%d)".formatted(number));
    }
    finish(kind, load);
    rig.mend();
    require(
        "the rows", rig.ask(rig.nodes(Rig.GATEWAY).indexOf(owner), SEEN), List.of(whole(surely)));
    rig.awaitSeen(owner, false);
  }

  /** A bad load has one negative weight, in any file. */
  private CompletableFuture<Long> start(Kind kind, List<Check> first) throws IOException {
    number++;
    Path folder = run.folder.resolve("batch");
    int badRow = kind == Kind.BAD ? run.random.nextInt(TABLES.size() * ROWS) : -1;
    for (int file = 0; file < TABLES.size() * FILES; file++) {
      Path ofTable = Files.createDirectories(folder.resolve(TABLES.get(file / FILES)));
      Files.write(
          ofTable.resolve(file + ".csv"),
          IntStream.range(file * FILE_ROWS, (file + 1) * FILE_ROWS)
              .mapToObj(row -> "%d,%d,%d".formatted(row % ROWS, number, row == badRow ? -1 : 1))
              .toList());
    }
    List<Check> checks = new ArrayList<>(first);
    checks.add(new Check("unseen", "SELECT n FROM %s WHERE n <> %d".formatted(BOTH, number)));
    checks.add(new Check("weights", "SELECT kg FROM %s WHERE kg < 0".formatted(BOTH)));
    Load load =
        new Load(
                Load.TABLES,
                List.of(folder),
                Dialect.of(false),
                "checked-" + number,
                Duration.ofMinutes(1),
                0,
                false,
                0)
            .checkedBy(checks, kind == Kind.DRY);
    if (kind == Kind.GOOD) {
      good.add(number);
    }
    return CompletableFuture.supplyAsync(() -> outcomeOf(load), Thread::startVirtualThread);
  }

  /** Its delta; 0 for a dry run, and -1 if the check of weights alone refused it. */
  private long outcomeOf(Load load) {
    try {
      return Loader.load(rig.settings(), load, run::note);
    } catch (SQLException e) {
      String message = Sql.describe(e);
      if (SqlState.CHECK_VIOLATION.code().equals(e.getSQLState())
          && message.contains("weights found 1 row")
          && !message.contains("unseen")) {
        return -1;
      }
      throw new Broken("a load failed: " + message, e);
    }
  }

  private void finish(Kind kind, CompletableFuture<Long> load) {
    rig.patience().until("a load ends", load::isDone);
    long delta = load.join();
    require("the outcome", delta > 0 ? Kind.GOOD : delta < 0 ? Kind.BAD : Kind.DRY, kind);
    if (kind == Kind.GOOD) {
      surely = number;
      saved.add(number + ":" + delta);
    }
  }

  private static String whole(int load) {
    return load + ":" + TABLES.size() * ROWS + ":1";
  }

  private void read(int gateway) {
    while (!isOver) {
      try (Connection connection = rig.settings().connect(gateway)) {
        while (!isOver) {
          int least = surely;
          List<String> seen = Sql.column(connection, SEEN);
          boolean isRight =
              good.stream().anyMatch(it -> it >= least && seen.equals(List.of(whole(it))));
          Broken.unless(isRight, "after load %d was saved, a reader saw %s".formatted(least, seen));
          reads.incrementAndGet();
          Patience.sleep(Duration.ofMillis(20));
        }
      } catch (SQLException whileItsGatewayIsAway) {
        Patience.sleep(Duration.ofMillis(100));
      }
    }
  }

  /** Every version is of a load that was saved, and has that load's delta. */
  private void audit() {
    Broken.unless(reads.get() >= number, "only %d reads were checked".formatted(reads.get()));
    require(
        "the labels",
        rig.ask(
            "SELECT substr(label, 9) || ':' || delta FROM sys.deltas WHERE label LIKE 'checked-%' ORDER BY delta"),
        saved);
    for (String table : TABLES) {
      require(
          "the versions of " + table,
          rig.ask(
              "SELECT n || ':' || sys_from || ':' || count(*) FROM %s FOR SYSTEM_TIME ALL GROUP BY n, sys_from ORDER BY n"
                  .formatted(table)),
          saved.stream().map(it -> it + ":" + ROWS).toList());
    }
    for (String engine : List.of("row", "column", "memory", "analytic")) {
      rig.patience().until(engine + " answers", () -> hasRightRows(engine));
    }
    run.note(
        "%d of %d loads were saved, and %d reads were right"
            .formatted(saved.size(), number, reads.get()));
  }

  private boolean hasRightRows(String engine) throws SQLException {
    try (Connection connection = rig.settings().connect(0)) {
      Sql.run(connection, "SET engine = " + Sql.literal(engine));
      require("the rows of " + engine, Sql.column(connection, SEEN), List.of(whole(surely)));
      return true;
    }
  }

  private <T> void require(String what, T found, T expected) {
    Broken.unless(
        found.equals(expected),
        "%s after load %d: %s, and not %s".formatted(what, number, found, expected));
  }
}
