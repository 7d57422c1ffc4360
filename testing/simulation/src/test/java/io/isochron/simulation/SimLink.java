package io.isochron.simulation;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.pgwire.Session;
import io.isochron.testkit.reshaping.Link;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** A session that lasts until it is closed, or its gateway dies. */
final class SimLink implements Link {
  private final Sessions sessions;
  private final Scheduler clock;
  private final SqlClient client;
  private SimNode.Gateway gateway;
  private Session session;

  SimLink(Sessions sessions, Scheduler clock) {
    this(sessions, clock, new SqlClient(sessions));
  }

  SimLink(Sessions sessions, Scheduler clock, SqlClient client) {
    this.sessions = sessions;
    this.clock = clock;
    this.client = client;
  }

  @Override
  public List<String> run(String sql) {
    return call(sql, () -> SqlClient.send(session, sql, () -> {}));
  }

  @Override
  public List<Integer> batch(String sql, List<List<Long>> runs) {
    return call(sql, () -> SqlClient.batch(session, sql, runs));
  }

  private <T> T call(String sql, Supplier<T> request) {
    try {
      if (session == null) {
        gateway = sessions.on(it -> it);
        session = sessions.on(gateway, clock, client::open);
      }
      return sessions.on(gateway, clock, _ -> send(request));
    } catch (IsochronException e) {
      throw new Refused(
          e.state() == SqlState.NODE_UNREACHABLE ? Refused.LOST : e.state().code(), sql, e);
    }
  }

  private <T> T send(Supplier<T> request) {
    try {
      return request.get();
    } catch (IsochronException e) {
      IsochronException told = Futures.join(session.fail(e));
      Futures.join(session.sync());
      throw told;
    }
  }

  @Override
  public void disconnect() {
    if (session != null && gateway.process().isAlive()) {
      gateway.process().start(session::close);
    }
    session = null;
  }

  @Override
  public void rest(Duration time) {
    clock.sleep(time);
  }
}
