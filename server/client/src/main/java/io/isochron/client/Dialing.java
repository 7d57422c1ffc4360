package io.isochron.client;

import io.isochron.core.error.SqlState;
import io.isochron.rpc.Address;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gets one connection from some gateways. It asks the next whenever the last fails or is slow,
 * takes the first to answer, and closes any that answers later.
 */
final class Dialing<C extends AutoCloseable> {
  /** Longer than a login takes on a busy gateway, so that a load stays evenly spread. */
  private static final long HEAD_START_NANOS = 750_000_000;

  private final Deque<Address> untried;
  private final Gateways.Dialer<C> dialer;
  private final Set<Address> suspects;

  // Guarded by this.
  private @Nullable C connection;
  private @Nullable Exception failure;
  private boolean over;
  private int running;
  private long nextAt;

  /** A gateway is among the suspects from when it is passed over until it has answered. */
  Dialing(List<Address> order, Gateways.Dialer<C> dialer, Set<Address> suspects) {
    untried = new ArrayDeque<>(order);
    this.dialer = dialer;
    this.suspects = suspects;
  }

  synchronized C await() throws SQLException {
    Address last = null;
    nextAt = System.nanoTime();
    try {
      while (!over && (running > 0 || !untried.isEmpty())) {
        long nanos = nextAt - System.nanoTime();
        if (untried.isEmpty() || nanos > 0) {
          wait(untried.isEmpty() ? 0 : nanos / 1_000_000 + 1);
          continue;
        }
        if (last != null) {
          suspects.add(last);
        }
        Address gateway = untried.remove();
        last = gateway;
        running++;
        nextAt = System.nanoTime() + HEAD_START_NANOS;
        Thread.ofPlatform().daemon().start(() -> dial(gateway));
      }
    } catch (InterruptedException e) {
      over = true;
      Thread.currentThread().interrupt();
      failure = SqlState.CANCELLED.error("the wait for a gateway was interrupted", e);
    }
    if (connection != null) {
      return connection;
    }
    if (failure instanceof SQLException refusal) {
      throw refusal;
    }
    throw failure instanceof RuntimeException other ? other : new IllegalStateException(failure);
  }

  private void dial(Address gateway) {
    try {
      C opened = dialer.dial(gateway);
      // The first hash of a record takes a new JVM some 20 ms.
      if (!suspects.isEmpty()) {
        suspects.remove(gateway);
      }
      if (!accept(opened)) {
        opened.close();
      }
    } catch (Exception e) {
      suspects.add(gateway);
      fail(e);
    }
  }

  private synchronized boolean accept(C opened) {
    if (over) {
      return false;
    }
    connection = opened;
    over = true;
    notifyAll();
    return true;
  }

  private synchronized void fail(Exception e) {
    if (!over) {
      failure = e;
      over =
          !(e instanceof SQLException refusal
              && (Gateways.isGatewayTrouble(refusal)
                  || SqlState.UNAVAILABLE.code().equals(refusal.getSQLState())));
      running--;
      nextAt = System.nanoTime();
      notifyAll();
    }
  }
}
