package io.isochron.catalog.member;

import io.isochron.catalog.Command;
import io.isochron.catalog.machine.Decision;
import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Machine;
import io.isochron.catalog.machine.Outcome;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.machine.Result;
import io.isochron.catalog.machine.Rules;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * At the leader, runs the rules and logs their results. It decides each request on the result of
 * the one before, without waiting for that to commit. Thread-safe.
 *
 * <p>No promise rests on its guesses. A result names the place and the result that it was decided
 * for, and every member takes it for void if the log says otherwise. Nobody hears of a result
 * before it has taken effect.
 */
public final class Decider {
  /** A log that takes entries as they are. */
  public interface Log {
    /** As {@link ReplicatedLog#term}. */
    long term();

    /** Whether this member leads in a term, and has committed in it. */
    boolean leadsIn(long term);

    /** The index that the next entry will probably get. */
    long nextIndex();

    /** A request, with what it must know of the second zone. */
    default Entry mark(Entry entry) {
      return entry;
    }

    /** As {@link ReplicatedLog#append}, but runs no rules. */
    CompletableFuture<Outcome> write(Entry entry);

    default CompletableFuture<Outcome> write(Decision decision) {
      return write(decision.entry());
    }

    /** Stops this member, whose own files or memory have failed it. */
    void fail(Throwable cause);
  }

  private static final int LARGEST_REQUEST_BYTES = 3 << 20;

  /** A definition is in its result twice: for the state, and for the history. */
  private static final int LARGEST_RESULT_BYTES = 7 << 20;

  private static final String POSTPONED = "read leases had to end first; ask again";

  private record Waiting(
      Entry entry,
      @Nullable LongFunction<CompletableFuture<?>> proof,
      CompletableFuture<Outcome> outcome) {}

  /** What has been decided ahead of the log in one term. It is dropped whole if any is lost. */
  private final class Ahead {
    private final long term;
    private final Map<String, DeltaRecord> labels = new ConcurrentHashMap<>();
    private Machine.Image image = replica.applied().image();

    /** Completes once all of it has taken effect, and fails if it has not. */
    private CompletableFuture<?> settled = CompletableFuture.completedFuture(null);

    private volatile boolean lost;

    Ahead(long term) {
      this.term = term;
    }

    /** A label leaves the map only after it has entered the history. */
    Optional<DeltaRecord> labelled(String label) {
      return Optional.ofNullable(labels.get(label)).or(() -> replica.history().labelled(label));
    }
  }

  private final Replica replica;
  private final Log log;
  private final Scheduler scheduler;
  private final LeaseBook leases;

  /** Held from reading the next index until an entry has it. */
  private final ReentrantLock appending = new ReentrantLock();

  private final Queue<Waiting> queue = new ArrayDeque<>();

  /** Whether a thread has the turn to decide. The fields below are that thread's. */
  private boolean busy;

  private @Nullable Ahead ahead;
  private long serial;

  public Decider(Replica replica, Log log, Scheduler scheduler) {
    this.replica = replica;
    this.log = log;
    this.scheduler = scheduler;
    leases = new LeaseBook(replica, scheduler);
  }

  public LeaseBook leases() {
    return leases;
  }

  /** Refuses an entry that is too large for the log. */
  public static byte[] encoded(Entry entry) {
    byte[] bytes = entry.encode();
    int most = entry.request() instanceof Result ? LARGEST_RESULT_BYTES : LARGEST_REQUEST_BYTES;
    if (bytes.length > most) {
      throw SqlState.LIMIT_EXCEEDED.error(
          "a catalog command may take %d bytes, not %d; change fewer tables at once"
              .formatted(most, bytes.length));
    }
    return bytes;
  }

  /** As {@link ReplicatedLog#append(Entry, LongFunction)}; with no proof, it logs any refusal. */
  public CompletableFuture<Outcome> append(
      Entry entry, @Nullable LongFunction<CompletableFuture<?>> proof) {
    if (entry.request().changesNothing() || Rules.areFrozenFor(replica.state(), entry)) {
      return betweenResults(() -> log.write(log.mark(entry))).thenApply(Decider::unlessVoid);
    }
    Waiting waiting = new Waiting(entry, proof, new CompletableFuture<>());
    synchronized (queue) {
      if (busy) {
        queue.add(waiting);
        return waiting.outcome;
      }
      busy = true;
    }
    Ahead known = ahead;
    if (known != null && !known.lost && log.leadsIn(known.term) && isQuick(entry.request())) {
      answer(waiting, () -> known);
      Waiting next = nextOrRest();
      if (next != null) {
        scheduler.start(() -> decideFrom(next));
      }
    } else {
      scheduler.start(() -> decideFrom(waiting));
    }
    return waiting.outcome;
  }

  /** Logs something that is no result, without taking the index that one counts on. */
  public <T> T betweenResults(Supplier<T> write) {
    appending.lock();
    try {
      return write.get();
    } finally {
      appending.unlock();
    }
  }

  /** Those of a small write are decided on the caller's thread, which saves waking another. */
  private static boolean isQuick(Request request) {
    return request instanceof Request.Submit submit && isQuick(submit.command());
  }

  private static boolean isQuick(Command command) {
    return switch (command) {
      case Command.IfUnchanged it -> isQuick(it.commit());
      case Command.CommitEach it -> it.commits().stream().allMatch(Decider::isQuick);
      case Command.WriteRows it -> isQuick(it.open());
      case Command.Open it -> it.claim().label() == null;
      case Command.OpenLate it -> isQuick(it.open());
      case Command.CommitRows _, Command.Abort _, Command.TakeNumbers _ -> true;
      default -> false;
    };
  }

  private void decideFrom(Waiting first) {
    for (Waiting next = first; next != null; next = nextOrRest()) {
      Entry entry = next.entry;
      answer(
          next,
          () -> {
            var _ = encoded(entry);
            return catchUp();
          });
    }
  }

  private @Nullable Waiting nextOrRest() {
    synchronized (queue) {
      Waiting next = queue.poll();
      busy = next != null;
      return next;
    }
  }

  private void answer(Waiting waiting, Supplier<Ahead> base) {
    try {
      Ahead from = base.get();
      Futures.forward(betweenResults(() -> decide(waiting, from)), waiting.outcome);
    } catch (IsochronException e) {
      waiting.outcome.completeExceptionally(e);
    } catch (RuntimeException bug) {
      scheduler.report(bug);
      waiting.outcome.completeExceptionally(
          SqlState.INTERNAL.error("the catalog met an internal error: " + bug, bug));
    } catch (Error e) {
      log.fail(e);
      throw e;
    }
  }

  /** What to decide on. After a loss or an election, it waits for all that is in the log. */
  private Ahead catchUp() {
    long term = log.term();
    if (!log.leadsIn(term)) {
      ahead = null;
      throw SqlState.NODE_UNREACHABLE.error("this member does not lead the catalog");
    }
    Ahead known = ahead;
    if (known == null || known.lost || known.term != term) {
      if (replica.applied().entry() != log.nextIndex() - 1) {
        Futures.join(betweenResults(() -> log.write(Entry.untimed(new Request.Barrier()))));
      }
      known = new Ahead(term);
      ahead = known;
    }
    return known;
  }

  private CompletableFuture<Outcome> decide(Waiting waiting, Ahead from) {
    Decision decision = run(log.mark(waiting.entry), from);
    Outcome decided = decision.effect().records().outcome();
    if (waiting.proof != null && decision.onlyRefuses()) {
      return from.settled.thenCombine(waiting.proof.apply(from.term), (_, _) -> decided);
    }

    CompletableFuture<?> obstacle = leases.obstacleTo(decision);
    if (obstacle != null) {
      return obstacle.thenCompose(_ -> CompletableFuture.failedFuture(postponed()));
    }
    replica.foresee(decision);
    CompletableFuture<Outcome> logged;
    try {
      logged = log.write(decision);
    } catch (RuntimeException notLogged) {
      replica.forget(decision);
      throw notLogged;
    }
    from.image = decision.after();
    for (DeltaRecord delta : decision.effect().records().deltas()) {
      if (delta.label() != null) {
        from.labels.put(delta.label(), delta);
      }
    }
    CompletableFuture<Outcome> answered =
        logged.whenComplete((outcome, _) -> settle(decision, from, decided.equals(outcome)));
    from.settled =
        answered.handle(
            (outcome, _) -> {
              if (!decided.equals(outcome)) {
                throw SqlState.NODE_UNREACHABLE.error("the log has gone another way; ask again");
              }
              return outcome;
            });
    return answered.thenApply(Decider::unlessVoid);
  }

  /** The request was not logged, and its stamp has aged. */
  private static IsochronException postponed() {
    return SqlState.NODE_UNREACHABLE.error(POSTPONED);
  }

  /** Whether a request has only waited for leases to end, and may be appended again at once. */
  static boolean wasPostponed(Throwable failure) {
    return Futures.unwrap(failure) instanceof IsochronException error
        && POSTPONED.equals(error.getMessage());
  }

  private Decision run(Entry entry, Ahead from) {
    long index = log.nextIndex();
    serial = Math.max(serial, Math.abs(from.image.lastResult())) + 1;
    try {
      return Decision.of(from.image, from::labelled, from.term, index, serial, entry);
    } catch (IsochronException e) {
      if (e.state() == SqlState.NOT_SUPPORTED) {
        throw e; // The cluster's version cannot hold the result.
      }
      log.fail(e);
      throw SqlState.NODE_UNREACHABLE.error("this member cannot read its labels: " + e, e);
    }
  }

  private void settle(Decision decision, Ahead from, boolean tookEffect) {
    if (!tookEffect) {
      from.lost = true;
    }
    replica.forget(decision);
    for (DeltaRecord delta : decision.effect().records().deltas()) {
      if (delta.label() != null && tookEffect) {
        from.labels.remove(delta.label());
      }
    }
  }

  /** The sender of a request whose entry was void asks again, as if the leader had changed. */
  private static Outcome unlessVoid(Outcome outcome) {
    if (outcome.refusal() != null && outcome.refusal().state() == SqlState.NODE_UNREACHABLE) {
      throw outcome.refusal().toException();
    }
    return outcome;
  }
}
