package io.isochron.catalog.member;

import io.isochron.catalog.machine.Decision;
import io.isochron.catalog.machine.Step;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.MapChanges;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.wire.LeaseMethods;
import io.isochron.catalog.wire.LeaseMethods.Lease;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The read leases that a leader has granted. No result that changes a read of a table is logged
 * while a lease on it may run, so it does not matter who publishes it, or when. {@code
 * docs/read-leases.md} argues that. Thread-safe, and never blocks.
 */
public final class LeaseBook {
  private static final Duration PING = Duration.ofSeconds(1);

  /** A run of a gateway, and the way to it. */
  private record Holder(Boot run, String address, Network network) {
    CompletableFuture<Done> revoke(List<Integer> tables, Duration timeout) {
      return network.call(
          address, LeaseMethods.REVOKE, new LeaseMethods.Revocation(run, tables), timeout);
    }
  }

  /** One grant. A renewal is another. */
  private static final class Holding {
    final Holder holder;
    final int table;
    final long until;
    final CompletableFuture<Done> ended = new CompletableFuture<>();
    boolean isRevoked;

    Holding(Holder holder, int table, long until) {
      this.holder = holder;
      this.table = table;
      this.until = until;
    }
  }

  /** One table's. */
  private static final class Page {
    final Map<Boot, Holding> holdings = new LinkedHashMap<>();

    /** The index of the last result that changes it, which may not have been applied. */
    long changedAt;

    /** A change before this time counts as frequent. */
    long calmFrom;

    /** Nothing is granted before this time. */
    long opensAt;

    Page(long now) {
      calmFrom = now;
      opensAt = now;
    }
  }

  /** All that is known in one term. Earlier leaders granted theirs before it began. */
  private static final class Term {
    final long number;
    final long began;
    final Map<Integer, Page> pages = new TreeMap<>();

    /** The gateways that a commit has had to outwait, and that have not answered since. */
    final Set<String> deaf = new TreeSet<>();

    Term(long number, long began) {
      this.number = number;
      this.began = began;
    }
  }

  private final Replica replica;
  private final Scheduler clock;
  private volatile Term latest = new Term(-1, 0);

  LeaseBook(Replica replica, Scheduler clock) {
    this.replica = replica;
    this.clock = clock;
  }

  /** Starts the wait for earlier leaders' leases. The caller has seen this member lead the term. */
  void noteLeading(long term) {
    if (latest.number < term) {
      var _ = term(term);
    }
  }

  private synchronized Term term(long number) {
    if (latest.number < number) {
      latest = new Term(number, clock.nanoTime());
    }
    return latest.number == number ? latest : new Term(number, clock.nanoTime());
  }

  /** It may be sent only once a majority has confirmed the term, after the request arrived. */
  Lease grant(long leadsIn, LeaseMethods.Wanted wanted, Network network) {
    Replica.Applied applied = replica.applied();
    CatalogState state = applied.image().state();
    Table table = state.tables().get(wanted.table());
    Duration length = table == null ? null : table.options().readLease();
    Node node = state.nodes().get(wanted.run().node());
    if (length == null || node == null || !state.isCurrent(wanted.run())) {
      return Lease.REFUSED;
    }
    Holder holder = new Holder(wanted.run(), node.address(), network);
    Term term = term(leadsIn);
    synchronized (this) {
      long now = clock.nanoTime();
      if (!term.deaf.contains(node.name())) {
        if (!term.pages.containsKey(wanted.table())) {
          forgetPurged(term, applied);
        }
        Page page = term.pages.computeIfAbsent(wanted.table(), _ -> new Page(now));
        if (page.changedAt > applied.entry() || now - page.opensAt < 0) {
          return Lease.REFUSED;
        }
        page.holdings.values().removeIf(it -> now - it.until >= 0);
        page.holdings.put(holder.run, new Holding(holder, wanted.table(), now + length.toNanos()));
        return new Lease(replica.publisher().published().lastChangeOf(wanted.table()), length);
      }
    }
    Futures.when(holder.revoke(List.of(), PING), _ -> heard(term, holder, List.of()), _ -> {});
    return Lease.REFUSED;
  }

  private static void forgetPurged(Term term, Replica.Applied applied) {
    term.pages
        .entrySet()
        .removeIf(
            it ->
                !applied.image().state().tables().containsKey(it.getKey())
                    && it.getValue().holdings.isEmpty()
                    && it.getValue().changedAt <= applied.entry());
  }

  /**
   * Null if a decision may be logged now. Otherwise it must be dropped, and made again once this
   * has completed.
   */
  @Nullable CompletableFuture<?> obstacleTo(Decision decision) {
    Map<Integer, Duration> leased = leasedAndChanged(decision);
    if (leased.isEmpty()) {
      return null;
    }
    Term term = term(decision.result().place().term());
    List<CompletableFuture<?>> waits = new ArrayList<>();
    Map<Holder, List<Holding>> toRevoke = new LinkedHashMap<>();
    synchronized (this) {
      long now = clock.nanoTime();
      long longest = 0;
      for (Map.Entry<Integer, Duration> table : leased.entrySet()) {
        longest = Math.max(longest, table.getValue().toNanos());
        Page page = term.pages.computeIfAbsent(table.getKey(), _ -> new Page(now));
        page.holdings.values().removeIf(it -> now - it.until >= 0);
        for (Holding holding : page.holdings.values()) {
          waits.add(holding.ended);
          if (!holding.isRevoked) {
            holding.isRevoked = true;
            toRevoke.computeIfAbsent(holding.holder, _ -> new ArrayList<>()).add(holding);
          }
        }
      }
      long inherited = term.began + longest - now;
      if (inherited > 0) {
        CompletableFuture<Done> outwaited = new CompletableFuture<>();
        clock.after(Duration.ofNanos(inherited), () -> outwaited.complete(Done.DONE));
        waits.add(outwaited);
      }
      for (Map.Entry<Integer, Duration> table : leased.entrySet()) {
        Page page = term.pages.computeIfAbsent(table.getKey(), _ -> new Page(now));
        long length = table.getValue().toNanos();
        if (waits.isEmpty()) {
          page.changedAt = Math.max(page.changedAt, decision.result().place().index());
          page.opensAt = now - page.calmFrom < 0 ? now + length : now;
          page.calmFrom = now + length;
        } else {
          // For long enough that the decision finds no new lease when it is made again.
          page.opensAt = now + longest + length;
        }
      }
    }
    toRevoke.forEach((holder, holdings) -> revoke(term, holder, holdings));
    return waits.isEmpty()
        ? null
        : CompletableFuture.allOf(waits.toArray(CompletableFuture<?>[]::new));
  }

  /** By id, the lengths of the leases of those tables that a decision makes read differently. */
  private static Map<Integer, Duration> leasedAndChanged(Decision decision) {
    CatalogState before = decision.before().state();
    Step step = decision.effect().step();
    Map<Integer, Duration> leased = new TreeMap<>();
    if (step.state().readsAs(before)) {
      return leased;
    } else if (Publisher.changesOnlyRows(before, step)) {
      MapChanges.visit(before.tables(), step.state().tables(), (_, old, _) -> add(old, leased));
    } else {
      before.tables().values().forEach(table -> add(table, leased));
    }
    return leased;
  }

  private static void add(@Nullable Table table, Map<Integer, Duration> leased) {
    if (table != null && table.options().readLease() != null) {
      leased.put(table.id(), table.options().readLease());
    }
  }

  private void revoke(Term term, Holder holder, List<Holding> holdings) {
    long now = clock.nanoTime();
    long left = Math.max(1, holdings.stream().mapToLong(it -> it.until - now).max().orElse(0));
    Futures.when(
        holder.revoke(holdings.stream().map(it -> it.table).toList(), Duration.ofNanos(left)),
        _ -> heard(term, holder, holdings),
        _ -> {});
    clock.after(Duration.ofNanos(left), () -> outwaited(term, holder, holdings));
  }

  private void heard(Term term, Holder holder, List<Holding> holdings) {
    synchronized (this) {
      term.deaf.remove(holder.run.node());
      for (Holding holding : holdings) {
        Page page = term.pages.get(holding.table);
        if (page != null) {
          page.holdings.remove(holder.run, holding);
        }
      }
    }
    holdings.forEach(it -> it.ended.complete(Done.DONE));
  }

  private void outwaited(Term term, Holder holder, List<Holding> holdings) {
    if (!holdings.getFirst().ended.isDone()) {
      synchronized (this) {
        term.deaf.add(holder.run.node());
      }
      holdings.forEach(it -> it.ended.complete(Done.DONE));
    }
  }
}
