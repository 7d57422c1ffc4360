package io.isochron.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.catalog.state.User;
import io.isochron.coordinator.read.ScanTurns;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.Futures;
import io.isochron.core.schema.DataType;
import io.isochron.executor.exchange.ReportPool;
import io.isochron.gateway.SqlSession;
import io.isochron.gateway.change.ChangeLayout;
import io.isochron.gateway.change.ReferentialActions;
import io.isochron.gateway.change.TemporaryTables;
import io.isochron.gateway.read.PlanCache;
import io.isochron.gateway.session.Cluster;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.slice.OtherGateways;
import io.isochron.pgvalues.ValueFormat;
import io.isochron.pgwire.Client;
import io.isochron.pgwire.GroupSize;
import io.isochron.pgwire.Prepared;
import io.isochron.pgwire.Result;
import io.isochron.pgwire.RowSource;
import io.isochron.pgwire.Session;
import io.isochron.pgwire.Startup;
import io.isochron.testkit.sim.SimDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/** Runs SQL on a simulated gateway's real sessions, without a socket in between. */
final class SqlClient implements Client {
  private final Sessions sessions;
  private final PlanCache plans = new PlanCache();

  /** Whether each statement is the last of its transaction, as far as the protocol would tell. */
  boolean syncsNext;

  SqlClient(Sessions sessions) {
    this.sessions = sessions;
  }

  /** Runs a simple query on a new session, and gives its last rows as COPY would write them. */
  List<String> run(String sql) {
    return sessions.on(gateway -> run(open(gateway), sql, () -> {}));
  }

  /** The same on one gateway. */
  List<String> runOn(SimNode node, String sql) {
    return Futures.join(node.process.spawn(() -> run(open(node.gateway), sql, () -> {})));
  }

  /** Runs a query, whose rows the client takes only after it has done something else. */
  List<String> runSlowly(String query, Runnable meanwhile) {
    return sessions.on(gateway -> run(open(gateway), query, meanwhile));
  }

  /** Runs a query whose client rests after each statement, so that faults come between them. */
  void runPausing(String sql, Duration pause) {
    sessions.on(gateway -> run(open(gateway), sql, () -> gateway.process().sleep(pause)));
  }

  Session open(SimNode.Gateway gateway) {
    Cluster cluster =
        new Cluster(
            gateway.catalog(),
            gateway.process(),
            gateway.reads(),
            gateway.writes(),
            gateway.progress(),
            gateway.archiver(),
            gateway.traffic(),
            gateway.connections(),
            new ScanTurns(gateway.process(), 0),
            ReportPool.of(gateway.process(), new SimDisk(0).mount(), 64 << 20),
            new OtherGateways(gateway.peers()),
            64 << 20);
    Startup startup =
        new Startup(User.ADMIN, "db", Map.of("max_wait", "" + Sessions.MAX_WAIT.toMillis()));
    User admin = gateway.catalog().state().access().user(User.ADMIN);
    return new SqlSession(
        new SessionState(
            cluster,
            startup,
            admin,
            this,
            ChangeLayout::rulesOf,
            ReferentialActions::beforeCommit,
            TemporaryTables::beforeCommit),
        plans);
  }

  private static List<String> run(Session session, String sql, Runnable beforeRows) {
    try {
      return send(session, sql, beforeRows);
    } finally {
      session.close();
    }
  }

  /** Runs a simple query on a session that stays open. */
  static List<String> send(Session session, String sql, Runnable beforeRows) {
    List<String> last = List.of();
    for (Session.Step step : Futures.join(session.script(sql))) {
      Result result = Futures.join(step.run());
      beforeRows.run();
      last = result instanceof Result.Rows rows ? lines(rows, session) : List.of();
    }
    Futures.join(session.sync());
    return last;
  }

  /** Offers the runs of a change as the protocol does, and gives their counts. */
  static List<Integer> batch(Session session, String sql, List<List<Long>> runs) {
    int width = runs.getFirst().size();
    String text = sql;
    for (int i = 1; i <= width; i++) {
      text = text.replaceFirst("\\?", "\\$" + i);
    }
    Prepared statement =
        Futures.join(session.prepare(text, Collections.nCopies(width, DataType.BIGINT)));
    GroupSize size = new GroupSize();
    List<Result> results = new ArrayList<>();
    while (results.size() < runs.size()) {
      int most = statement.mayRunTogether() ? size.next() : 1;
      List<List<Long>> next = runs.stream().skip(results.size()).limit(most).toList();
      Vector[] values = new Vector[width];
      Arrays.setAll(
          values,
          i -> new LongVector(next.stream().mapToLong(it -> it.get(i)).toArray(), next.size()));
      if (next.size() == 1) {
        results.add(Futures.join(statement.execute(values)));
      } else {
        List<Result> done = Futures.join(statement.executeTogether(next.size(), values));
        size.note(next.size(), done.size());
        results.addAll(done);
      }
    }
    Futures.join(session.sync());
    return results.stream()
        .map(it -> Integer.valueOf(((Result.Completed) it).tag().replaceAll(".* ", "")))
        .toList();
  }

  private static List<String> lines(Result.Rows rows, Session session) {
    List<String> lines = new ArrayList<>();
    try (RowSource source = rows.source()) {
      for (RowSource.Block block = source.next(); block != null; block = source.next()) {
        for (int row = 0; row < block.rows(); row++) {
          StringJoiner line = new StringJoiner("\t");
          for (int i = 0; i < block.columns().length; i++) {
            line.add(
                text(block.columns()[i], row, session.format(rows.columns().get(i).type(), false)));
          }
          lines.add(line.toString());
        }
      }
    }
    return lines;
  }

  private static String text(Vector column, int row, ValueFormat format) {
    if (column.isNull(row)) {
      return "\\N";
    }
    ByteSink text = new ByteSink();
    format.write(column, row, text);
    return new String(text.toArray(), UTF_8);
  }

  @Override
  public boolean syncsNext() {
    return syncsNext;
  }

  @Override
  public int processId() {
    return 1;
  }

  @Override
  public void warn(IsochronException warning) {}

  @Override
  public void terminate(IsochronException reason) {
    throw new AssertionError(reason);
  }

  /** A simulated connection never closes. */
  @Override
  public void onClose(Runnable action) {}
}
