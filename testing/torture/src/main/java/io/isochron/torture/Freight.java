package io.isochron.torture;

import io.isochron.cli.kestrel.Judge;
import io.isochron.cli.kestrel.Key;
import io.isochron.cli.kestrel.Readers;
import io.isochron.cli.kestrel.ShipmentsTable;
import io.isochron.cli.kestrel.Workload;
import io.isochron.client.ConnectionSettings;
import io.isochron.client.Sql;
import io.isochron.config.TextFiles;
import io.isochron.loader.load.Load;
import io.isochron.loader.load.Loader;
import io.isochron.torture.clients.Broken;
import io.isochron.torture.clients.Patience;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** The Kestrel table, for the cases that need more rows or more reads than a history can hold. */
final class Freight implements AutoCloseable {
  private static final int FILES = 4;
  private static final int MOST_CONNECTIONS = 64;
  private static final int READS_A_CONNECTION = 100;

  final ShipmentsTable table;
  private final Run run;
  private final ConnectionSettings settings;
  private final Workload workload;
  private final Judge judge;

  /** Creates the table, empty. Its first load has {@code --rows} rows. */
  Freight(Run run, ConnectionSettings settings, long deltaRows) throws SQLException {
    this.run = run;
    this.settings = settings;
    workload = new Workload(run.options.seed, run.options.rows(), deltaRows, Key.BIGINT);
    judge = new Judge(workload);
    table = new ShipmentsTable(settings, workload);
  }

  /** The same settings with one variable changed. */
  static ConnectionSettings with(ConnectionSettings settings, String variable, String value) {
    Map<String, String> variables = new HashMap<>(settings.variables());
    variables.put(variable, value);
    return ConnectionSettings.of(variables);
  }

  /** The settings of a client that knows only the first gateway. */
  static ConnectionSettings firstGateway(ConnectionSettings settings) {
    var first = settings.gateways().getFirst();
    return with(with(settings, "PGHOST", first.host()), "PGPORT", String.valueOf(first.port()));
  }

  /** Loads that follow one another. Closing ends them, and throws if one failed. */
  interface Loading extends AutoCloseable {
    @Override
    void close();
  }

  Loading keepLoading() {
    AtomicBoolean done = new AtomicBoolean();
    CompletableFuture<Void> loads =
        CompletableFuture.runAsync(() -> loadUntil(done), Thread::startVirtualThread);
    return () -> {
      done.set(true);
      loads.join();
    };
  }

  private void loadUntil(AtomicBoolean done) {
    try {
      while (!done.get()) {
        load();
        Patience.sleep(Duration.ofSeconds(1));
      }
    } catch (SQLException e) {
      throw new Broken("a load failed: " + Sql.describe(e), e);
    }
  }

  /** Loads the next version, and returns its delta. */
  long load() throws SQLException {
    return load(run::note);
  }

  long load(Consumer<String> notes) throws SQLException {
    List<Path> files = workload.write(judge.deltas().size(), FILES, run.folder);
    judge.loading();
    long delta =
        Loader.load(
            settings, Load.of(ShipmentsTable.NAME, workload.shape().columns(), files), notes);
    judge.acknowledged(delta);
    files.forEach(TextFiles::delete);
    return delta;
  }

  /** Waits until every copy has applied every load. */
  void awaitApplied() throws SQLException {
    table.watch(
        judge.deltas().getLast(),
        Duration.ofMillis(100),
        ShipmentsTable.Progress::isAppliedEverywhere);
  }

  /** Starts {@code --rate} point reads a second, which only this engine may answer. */
  Readers readers(String engine) throws SQLException {
    int rate = run.options.rate;
    return new Readers(
        with(settings, "PGOPTIONS", "-c engine=" + engine),
        workload,
        judge,
        rate,
        Math.clamp(rate / READS_A_CONNECTION, 2, MOST_CONNECTIONS));
  }

  /** Checks every read so far, and the first and last version in every engine. Returns its rows. */
  long verify() throws SQLException {
    awaitApplied();
    List<Long> deltas = judge.deltas();
    table.checkTotals(0, deltas.getFirst());
    long rows = table.checkTotals(deltas.size() - 1, deltas.getLast()).rows();
    List<String> checksums = table.checksums(deltas.getLast());
    Broken.unless(Set.copyOf(checksums).size() == 1, "the engines' checksums differ: " + checksums);
    run.note(
        "%,d point reads were right, and every engine has the right %,d rows"
            .formatted(judge.verdict(), rows));
    return rows;
  }

  @Override
  public void close() throws SQLException {
    table.close();
  }
}
