package io.isochron.catalog.client;

import static java.util.Objects.requireNonNullElse;

import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.wire.LeaseMethods;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The read leases that this node holds. Reads ask for them and renew them, and never wait for one.
 * So a table that is not read costs its commits nothing. Thread-safe.
 */
final class ReadLeases {
  /** A lease is given up one part in this many early, since the leader's clock may run faster. */
  private static final int DRIFT = 10;

  /** How often a lease is renewed within its length, and how often a refused one is asked for. */
  private static final int RENEWALS = 3;

  private static final int RETRIES = 10;

  /** A call that fails makes the node look for another leader, so a short lease sets no limit. */
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  /**
   * A lease, by both of this machine's clocks. The monotonic one misses a suspension, and the other
   * can be set back.
   */
  private record Held(long index, long untilNanos, Instant until) {}

  /** One table's. */
  private static final class Slot {
    volatile @Nullable Held held;
    volatile long nextRequest;

    /** A lease counts only if there has been none since it was asked for. Guarded by this. */
    long revocations;

    Slot(long nextRequest) {
      this.nextRequest = nextRequest;
    }
  }

  private final Scheduler clock;
  private final CatalogMirror follower;
  private final Leader leader;
  private final UUID clusterId;
  private final Boot run;
  private final Map<Integer, Slot> slots = new ConcurrentHashMap<>();

  ReadLeases(Scheduler clock, CatalogMirror follower, Leader leader, UUID clusterId, Boot run) {
    this.clock = clock;
    this.follower = follower;
    this.leader = leader;
    this.clusterId = clusterId;
    this.run = run;
  }

  void serve(Network network) {
    network.serve(LeaseMethods.REVOKE, this::revoke);
  }

  /** As {@link io.isochron.catalog.Catalog#leased}. */
  @Nullable CatalogState stateFor(int table) {
    Duration length = lengthOf(table);
    if (length == null) {
      return null;
    }
    Slot slot = slots.get(table);
    if (slot == null) {
      slots.keySet().removeIf(other -> other != table && lengthOf(other) == null);
      slot = slots.computeIfAbsent(table, _ -> new Slot(clock.nanoTime()));
    }
    Held held = slot.held;
    long now = clock.nanoTime();
    if (now - slot.nextRequest >= 0) {
      ask(table, slot, length);
    }
    if (held == null || now - held.untilNanos >= 0 || !clock.now().isBefore(held.until)) {
      return null;
    }
    CatalogState state = follower.stateKnowing(held.index);
    return state.index() >= held.index ? state : null;
  }

  private @Nullable Duration lengthOf(int id) {
    Table table = follower.state().tables().get(id);
    return table == null ? null : table.options().readLease();
  }

  private void ask(int table, Slot slot, Duration expected) {
    long began = clock.nanoTime();
    Instant beganAt = clock.now();
    long revocations;
    synchronized (slot) {
      if (began - slot.nextRequest < 0) {
        return;
      }
      slot.nextRequest = began + expected.toNanos() / RENEWALS;
      revocations = slot.revocations;
    }
    Futures.when(
        leader.call(LeaseMethods.ASK, new LeaseMethods.Wanted(clusterId, run, table), PATIENCE),
        lease -> {
          Duration usable = lease.length().minus(lease.length().dividedBy(DRIFT));
          synchronized (slot) {
            if (slot.revocations == revocations && usable.isPositive()) {
              slot.held = new Held(lease.index(), began + usable.toNanos(), beganAt.plus(usable));
            } else {
              slot.nextRequest = began + retry(expected);
            }
          }
        },
        _ -> {});
  }

  private static long retry(Duration length) {
    return length.toNanos() / RETRIES;
  }

  private CompletableFuture<Done> revoke(LeaseMethods.Revocation revocation) {
    if (!revocation.run().equals(run)) {
      throw SqlState.NODE_UNREACHABLE.error("those leases are another run's");
    }
    for (int table : revocation.tables()) {
      Slot slot = slots.get(table);
      if (slot != null) {
        synchronized (slot) {
          slot.revocations++;
          slot.held = null;
          slot.nextRequest =
              clock.nanoTime() + retry(requireNonNullElse(lengthOf(table), Duration.ZERO));
        }
      }
    }
    return CompletableFuture.completedFuture(Done.DONE);
  }
}
