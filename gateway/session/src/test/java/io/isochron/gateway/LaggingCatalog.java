package io.isochron.gateway;

import io.isochron.catalog.Accepted;
import io.isochron.catalog.Catalog;
import io.isochron.catalog.Catalog.Proven;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.EventRecord;
import io.isochron.catalog.state.Grants;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.wire.Replicated;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Signal;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A catalog that can show earlier states, as a read that began back then would have seen them. */
final class LaggingCatalog implements Catalog {
  private record Past(CatalogState known, CatalogState fresh) {}

  private final Catalog real;
  private volatile @Nullable Past past;
  private final AtomicReference<@Nullable CatalogState> once = new AtomicReference<>();
  private volatile boolean cutOff;
  private volatile boolean lacksMajority;
  private final AtomicLong proofs = new AtomicLong();
  private volatile UnaryOperator<Command> onSubmit = UnaryOperator.identity();

  LaggingCatalog(Catalog real) {
    this.real = real;
  }

  void show(CatalogState known, CatalogState fresh) {
    past = new Past(known, fresh);
  }

  /** The next fresh state is this one. */
  void showOnce(CatalogState fresh) {
    once.set(fresh);
  }

  /** How often a fresh state has been asked for. */
  long proofs() {
    return proofs.get();
  }

  void catchUp() {
    past = null;
  }

  /** While it is, no fresh state comes and no command is answered. */
  void cutOff(boolean is) {
    cutOff = is;
  }

  /** Sees each command before the catalog does, and may hold it up, or throw to lose it. */
  void intercept(UnaryOperator<Command> interceptor) {
    onSubmit = interceptor;
  }

  /** As {@link #cutOff}, for reads too, while the other gateways answer. */
  void loseMajority() {
    cutOff(true);
    lacksMajority = true;
  }

  @Override
  public CompletableFuture<Proven> provenForPast(Duration limit) {
    return lacksMajority
        ? CompletableFuture.completedFuture(new Proven(state(), Scope.PAST_DELTAS))
        : Catalog.super.provenForPast(limit);
  }

  void behave() {
    lacksMajority = false;
    catchUp();
    cutOff(false);
    intercept(UnaryOperator.identity());
  }

  @Override
  public void hurry() {}

  @Override
  public CatalogState state() {
    Past shown = past;
    return shown == null ? real.state() : shown.known;
  }

  @Override
  public CompletableFuture<CatalogState> fresh(Duration limit) {
    proofs.incrementAndGet();
    if (cutOff) {
      return CompletableFuture.failedFuture(SqlState.UNAVAILABLE.error("cut off"));
    }
    CatalogState next = once.getAndSet(null);
    if (next != null) {
      return CompletableFuture.completedFuture(next);
    }
    Past shown = past;
    return shown == null ? real.fresh(limit) : CompletableFuture.completedFuture(shown.fresh);
  }

  @Override
  public CompletableFuture<CatalogState> freshForReads(Duration limit) {
    return past == null && !lacksMajority ? real.freshForReads(limit) : fresh(limit);
  }

  @Override
  public CompletableFuture<Latest> freshForTable(int table, Duration limit) {
    return past == null && !lacksMajority
        ? real.freshForTable(table, limit)
        : fresh(limit).thenApply(Latest::of);
  }

  @Override
  public Boot boot() {
    return real.boot();
  }

  @Override
  public Optional<Grants> lastGrants(Securable thing, long goneAfter) {
    return real.lastGrants(thing, goneAfter);
  }

  @Override
  public long lastMarkedDown() {
    return real.lastMarkedDown();
  }

  @Override
  public boolean hasHeardWithin(Duration span) {
    return real.hasHeardWithin(span);
  }

  @Override
  public Signal changed() {
    return real.changed();
  }

  @Override
  public Accepted submit(Command command, Deadline deadline) {
    if (cutOff) {
      throw SqlState.OUTCOME_UNKNOWN.error("cut off");
    }
    return real.submit(onSubmit.apply(command), deadline);
  }

  @Override
  public List<DeltaRecord> deltas(long after, int limit, Deadline deadline) {
    return real.deltas(after, limit, deadline);
  }

  @Override
  public Optional<DeltaRecord> labelled(String label, Deadline deadline) {
    return real.labelled(label, deadline);
  }

  @Override
  public long deltaAt(Instant time, Deadline deadline) {
    return real.deltaAt(time, deadline);
  }

  @Override
  public Replicated replicated(Deadline deadline) {
    return real.replicated(deadline);
  }

  @Override
  public Optional<String> leader() {
    return real.leader();
  }

  @Override
  public List<EventRecord> events(long after, Deadline deadline) {
    return real.events(after, deadline);
  }
}
