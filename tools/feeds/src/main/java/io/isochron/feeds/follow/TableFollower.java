package io.isochron.feeds.follow;

import io.isochron.client.ConnectionSettings;
import io.isochron.client.Gateways;
import io.isochron.client.Sql;
import io.isochron.client.wire.Connections;
import io.isochron.client.wire.Login;
import io.isochron.core.error.SqlState;
import io.isochron.feeds.GatewayLink;
import io.isochron.feeds.follow.Peeked.Delta;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Sends a consumer's deltas to an outlet as they commit, and moves its position behind them. */
public final class TableFollower {
  /** A round's cost to the cluster hardly depends on how many small deltas it takes. */
  private static final Duration SHORTEST_ROUND = Duration.ofMillis(100);

  /** How often the position is stored while only other tables change. */
  private static final Duration IDLE_ADVANCE = Duration.ofSeconds(1);

  /** How often the outlet is told the position in any case, since Kafka forgets an idle one. */
  private static final Duration REFRESH = Duration.ofMinutes(10);

  private final Follow follow;
  private final Outlet outlet;
  private final Consumer<String> notes;
  private final Connections gateways;
  private final GatewayLink control;
  private volatile boolean stopping;
  private long position;
  private long stored;
  private long storedAt = System.nanoTime();
  private long refreshedAt = System.nanoTime();

  public TableFollower(
      Follow follow, Outlet outlet, ConnectionSettings settings, Consumer<String> notes) {
    this.follow = follow;
    this.outlet = outlet;
    this.notes = notes;
    gateways = new Connections(new Gateways(settings), new Login(settings));
    control = new GatewayLink(gateways, 0, notes);
  }

  /** Has {@link #run} return at the end of a delta. Any thread may call it. */
  public void stop() {
    stopping = true;
  }

  /** Returns the consumer's position. */
  public long run() throws SQLException {
    try (control;
        outlet;
        RowStreams streams = new RowStreams(gateways, follow.streams(), notes)) {
      control.connect();
      Registration consumer = Registration.of(follow, control);
      while (true) {
        try {
          position = lastKept(consumer.delta(), outlet.open(consumer));
          notes.accept(
              "consumer \"%s\" goes on after delta %d%s"
                  .formatted(
                      consumer.name(),
                      position,
                      outlet instanceof LineOutlet
                          ? "; after a crash, standard output may repeat deltas"
                          : ""));
          sendAll(new DeltaSender(streams, outlet));
          advance();
          return position;
        } catch (Outlet.Interrupted e) {
          notes.accept("trying again after: " + e.getMessage());
          consumer = new Registration(consumer.name(), consumer.identity(), position, true);
          LockSupport.parkNanos(IDLE_ADVANCE.toNanos());
        }
      }
    }
  }

  /**
   * The delta that an outlet has reached; or if a recovery has lost that, the one before the gap,
   * so that the outlet is told of it.
   */
  private long lastKept(long known, long reached) throws SQLException {
    for (long at = known; at < reached; ) {
      Peeked peeked = Peeked.read(control, follow.consumer(), at);
      for (Delta delta : peeked.deltas()) {
        if (delta.number() > reached && delta.actions().contains(new Peeked.Action.Recovery())) {
          return Math.min(reached, delta.previous());
        }
      }
      at = peeked.through();
      if (peeked.isLatest() || peeked.isFinished()) {
        return Math.min(reached, at);
      }
    }
    return reached;
  }

  private void sendAll(DeltaSender sender) throws SQLException {
    while (!stopping && position < follow.until()) {
      long began = System.nanoTime();
      Peeked peeked = Peeked.read(control, follow.consumer(), position);
      List<Delta> left =
          peeked.deltas().stream().filter(it -> it.number() <= follow.until()).toList();
      List<Delta> beyond = peeked.deltas().subList(left.size(), peeked.deltas().size());
      while (!left.isEmpty()) {
        if (stopping) {
          return;
        }
        int sent = sender.sendSome(left);
        outlet.commit(left.get(sent - 1).number());
        position = left.get(sent - 1).number();
        advance();
        left = left.subList(sent, left.size());
      }
      if (!beyond.isEmpty()) {
        if (position == 0 && follow.until() > 0 && beyond.getFirst().previous() == 0) {
          throw SqlState.HISTORY_GONE.error(
              "delta %d is older than the retained history; the oldest that can be followed is %d"
                  .formatted(follow.until(), beyond.getFirst().number()));
        }
        // The last wanted number may lie in a gap.
        position = Math.max(position, Math.min(follow.until(), beyond.getFirst().previous()));
        return;
      }
      position = Math.min(peeked.through(), follow.until());
      if (peeked.isFinished()) {
        notes.accept("every table of the consumer has been dropped");
        return;
      }
      if (System.nanoTime() - storedAt > IDLE_ADVANCE.toNanos()) {
        advance();
      }
      if (System.nanoTime() - refreshedAt > REFRESH.toNanos()) {
        outlet.commit(position);
        refreshedAt = System.nanoTime();
      }
      if (peeked.isLatest() && position < follow.until()) {
        LockSupport.parkNanos(began + SHORTEST_ROUND.toNanos() - System.nanoTime());
        control.run("SET LOCAL max_wait = '1s'; SELECT await_delta_after(" + position + ")");
      }
    }
  }

  private void advance() throws SQLException {
    if (position > stored) {
      control.run(
          "ALTER CONSUMER " + Sql.identifier(follow.consumer()) + " ADVANCE TO DELTA " + position);
      stored = position;
      storedAt = System.nanoTime();
    }
  }
}
