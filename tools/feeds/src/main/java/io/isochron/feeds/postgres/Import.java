package io.isochron.feeds.postgres;

import io.isochron.client.ConnectionSettings;
import io.isochron.client.Gateways;
import io.isochron.client.ProgressLines;
import io.isochron.client.wire.Connections;
import io.isochron.client.wire.Login;
import io.isochron.client.wire.ServerError;
import io.isochron.client.wire.WireConnection;
import io.isochron.client.wire.WorkerGroup;
import io.isochron.core.error.SqlState;
import io.isochron.feeds.GatewayLink;
import io.isochron.feeds.postgres.Ledger.Made;
import io.isochron.feeds.postgres.Plan.Creation;
import io.isochron.feeds.postgres.SourceCatalog.Step;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * One run of an import, at one snapshot. It creates the tables with their keys, fills each as one
 * delta, and defines the rest in a last one. Of an earlier run's tables it keeps those that equal
 * its own snapshot, and empties the others before it fills any.
 */
public final class Import implements AutoCloseable {
  /** Each statement sees what has committed before it got its table. */
  static final String BEGIN =
      "BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL lock_timeout = '10s'";

  private static final double MEGABYTE = 1e6;

  private interface TableWork {
    void on(TableCopy copy, GatewayLink link) throws SQLException;
  }

  private final Connections gateways;
  private final GatewayLink link;
  private final Snapshot snapshot;
  private final SourceUrl url;
  private final int streams;
  private final Consumer<String> report;
  private final ProgressLines progress;
  private volatile Runnable showProgress = () -> {};

  /**
   * Connects to both.
   *
   * @param report gets what differs from the source, and the results
   * @param notes gets the progress, and trouble that is waited out
   */
  public Import(
      SourceUrl url,
      ConnectionSettings cluster,
      int streams,
      Consumer<String> report,
      Consumer<String> notes)
      throws SQLException {
    this.url = url;
    this.streams = streams;
    this.report = report;
    progress = new ProgressLines(notes);
    gateways = new Connections(new Gateways(cluster), new Login(cluster));
    link = new GatewayLink(gateways, 0, notes);
    link.connect();
    snapshot = new Snapshot(url, streams);
  }

  /**
   * Says what differs, and then imports, unless it is refused or only a plan is wanted.
   *
   * @param schemas none for all
   * @param excluded the names of tables, views, sequences, indexes and constraints to leave out
   */
  public void run(List<String> schemas, List<String> excluded, boolean onlyPlan)
      throws SQLException {
    SourceCatalog source = new SourceCatalog(snapshot, schemas, excluded);
    List<String> found = source.schemas();
    String chosen = schemas.isEmpty() ? "every schema" : String.join(", ", found);
    Ledger ledger =
        new Ledger(found.isEmpty() ? "public" : found.getFirst(), url + " (" + chosen + ")");
    Plan plan =
        link.retrying(
            cluster -> {
              cluster.run(BEGIN);
              Ledger.drop(cluster, ledger.read(cluster));
              Plan tried = new Plan(source, cluster, progress);
              cluster.run("ROLLBACK");
              return tried;
            });
    List<TableCopy> copies =
        plan.tables().stream()
            .sorted(Comparator.comparingLong(SourceTable::bytes).reversed())
            .map(table -> new TableCopy(table, snapshot, streams, () -> showProgress.run()))
            .toList();
    Set<String> obstacles = new ConcurrentSkipListSet<>(plan.obstacles());
    obstacles.addAll(ledger.obstacles(plan.creations()));
    if (onlyPlan && obstacles.isEmpty()) {
      each("reading", copies, (copy, _) -> obstacles.addAll(copy.misfits()));
    }
    obstacles.forEach(it -> report.accept("refused: " + it));
    plan.differences().forEach(it -> report.accept("differs: " + it));
    report.accept("differs: users, owners and rights are left out");
    if (!obstacles.isEmpty()) {
      throw SqlState.NOT_SUPPORTED.error(
          "the import is refused, and nothing has changed. Mend each cause, or leave its table out with --exclude");
    }
    if (onlyPlan) {
      plan.tables().forEach(this::describe);
      report.accept("nothing has changed");
    } else {
      carryOut(plan, ledger, copies);
    }
  }

  private void describe(SourceTable table) {
    report.accept(
        String.format(
            Locale.ROOT,
            "table %s: %,.1f MB, shards = %d",
            table.name(),
            table.bytes() / MEGABYTE,
            table.shards()));
  }

  private void carryOut(Plan plan, Ledger ledger, List<TableCopy> copies) throws SQLException {
    Set<String> kept = link.retrying(cluster -> create(cluster, plan, ledger));
    Set<String> stale = ConcurrentHashMap.newKeySet();
    each(
        "comparing what an earlier run copied",
        copies.stream().filter(copy -> kept.contains(copy.table().name())).toList(),
        (copy, own) -> {
          String name = copy.table().name();
          Contents there = own.retrying(cluster -> contents(cluster, name, ledger));
          if (!there.equals(Contents.NONE)) {
            boolean isEqual = there.equals(copy.inSource());
            progress.tell(
                "table %s %s"
                    .formatted(
                        name,
                        isEqual ? "is kept" : "has changed in the source, and is copied again"));
            if (!isEqual) {
              stale.add(name);
            }
          }
        });
    link.retrying(cluster -> empty(cluster, stale, ledger));
    AtomicLong rows = new AtomicLong();
    each(
        "copying",
        copies,
        (copy, own) -> {
          Contents contents = copy.fill(own, gateways, ledger);
          rows.addAndGet(contents.rows());
          report.accept("table " + copy.table().name() + ": " + contents);
        });
    String delta = link.retrying(cluster -> finish(cluster, plan, ledger));
    report.accept(
        "%s tables and %s rows equal the source's snapshot".formatted(copies.size(), rows));
    report.accept("delta " + delta);
  }

  /** Returns the names of what was there already. */
  private static Set<String> create(WireConnection cluster, Plan plan, Ledger ledger)
      throws SQLException {
    cluster.run(BEGIN);
    List<Made> made = new ArrayList<>(ledger.read(cluster));
    List<Made> outdated = List.copyOf(Ledger.outdated(made, plan.creations()));
    for (Made it : outdated) {
      if (it.kind() == Ledger.Kind.TABLE) {
        cluster.run("LOCK TABLE " + it.name());
        Ledger.ownContents(cluster, it.name());
      }
    }
    Ledger.drop(cluster, outdated);
    made.removeAll(outdated);
    Set<String> kept = made.stream().map(Made::name).collect(Collectors.toSet());
    for (String schema : plan.schemas()) {
      cluster.run(schema);
    }
    for (Creation creation : plan.creations()) {
      if (!kept.contains(creation.name())) {
        cluster.run(creation.sql());
      }
    }
    ledger.write(cluster, plan.creations());
    cluster.run("COMMIT");
    return kept;
  }

  /** Waits for any write of an earlier run. */
  private static Contents contents(WireConnection cluster, String table, Ledger ledger)
      throws SQLException {
    cluster.run(BEGIN);
    ledger.take(cluster, table);
    Contents contents = Ledger.ownContents(cluster, table);
    cluster.run("ROLLBACK");
    return contents;
  }

  private static List<String> empty(WireConnection cluster, Set<String> tables, Ledger ledger)
      throws SQLException {
    cluster.run(BEGIN);
    for (String table : tables) {
      ledger.take(cluster, table);
      Ledger.ownContents(cluster, table);
      cluster.run("TRUNCATE " + table);
    }
    return cluster.run("COMMIT");
  }

  private String finish(WireConnection cluster, Plan plan, Ledger ledger) throws SQLException {
    cluster.run(BEGIN);
    if (!ledger.close(cluster, plan.tables())) {
      cluster.run("ROLLBACK");
      return ledger.finishedAt(cluster);
    }
    for (Step step : plan.finishing()) {
      progress.offer(() -> "defining " + step.subject());
      try {
        cluster.run(step.sql());
      } catch (ServerError e) {
        String advice =
            String.valueOf(e.getSQLState()).startsWith("23")
                ? ". Mend the rows in the source, or leave it out with --exclude, and run the import again"
                : "";
        throw new SQLException(step.subject() + ": " + e.getMessage() + advice, e.getSQLState(), e);
      }
    }
    progress.offer(() -> "saving, and building the indexes");
    cluster.run("COMMIT");
    return ledger.finishedAt(cluster);
  }

  /** Works on several tables at once. The first failure stops the run. */
  private void each(String doing, List<TableCopy> copies, TableWork work) throws SQLException {
    AtomicInteger next = new AtomicInteger();
    AtomicInteger done = new AtomicInteger();
    showProgress =
        () ->
            progress.offer(
                () ->
                    String.format(
                        Locale.ROOT,
                        "%s: %,.0f of %,.0f MB read, %d of %d tables done",
                        doing,
                        copies.stream().mapToLong(TableCopy::bytesRead).sum() / MEGABYTE,
                        copies.stream().mapToLong(it -> it.table().bytes()).sum() / MEGABYTE,
                        done.get(),
                        copies.size()));
    WorkerGroup workers = new WorkerGroup(snapshot::close);
    for (int i = 0; i < Math.min(streams, copies.size()); i++) {
      int turn = i;
      workers.start(
          () -> {
            try (GatewayLink own = new GatewayLink(gateways, turn, progress::tell)) {
              for (int at = next.getAndIncrement();
                  at < copies.size() && !workers.hasFailed();
                  at = next.getAndIncrement()) {
                work.on(copies.get(at), own);
                done.incrementAndGet();
                showProgress.run();
              }
            }
          });
    }
    workers.finish();
  }

  @Override
  public void close() {
    snapshot.close();
    link.close();
  }
}
