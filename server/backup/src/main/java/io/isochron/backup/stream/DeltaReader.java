package io.isochron.backup.stream;

import io.isochron.catalog.state.StreamPosition;
import io.isochron.catalog.stream.StreamMethods;
import io.isochron.catalog.stream.StreamMethods.Page;
import io.isochron.catalog.stream.StreamMethods.Planned;
import io.isochron.catalog.stream.StreamRecord;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.client.Operator;
import io.isochron.client.OperatorMethods;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Backoff;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.nodeapi.Refusals;
import io.isochron.rpc.Method;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Reads a cluster's stream of deltas. One thread at a time. */
public final class DeltaReader {
  private static final Duration ANSWER = Duration.ofSeconds(3);
  private static final Duration LONGEST_ANSWER = Duration.ofSeconds(15);
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** The rows of a batch of several deltas are held whole, here and wherever it is applied. */
  private static final long BATCH_BYTES = 32 << 20;

  /** A commit's definitions must fit one entry of a catalog's log, beside its events and seals. */
  private static final int MOST_DEFINITION_BYTES = (3 << 20) - (256 << 10);

  /** Small batches are fetched while earlier ones are saved, or each would cost a round trip. */
  private static final int BATCHES_AHEAD = 8;

  private static final long ROWS_AHEAD = 20_000;

  private static final long LEAST_WINDOW = 3 << 20;
  private static final long MOST_WINDOW = 48 << 20;

  private final LongFunction<Network> networks;
  private final Scheduler scheduler;

  /** The addresses of the catalog's members. The first is the one to ask. */
  private final List<String> members;

  private int mostDeltas = CatalogMethods.MOST_DELTAS;

  /** The bytes of rows on their way. Too many for a slow link would make every request late. */
  private long window = MOST_WINDOW;

  /** Grows while no member answers in time, in case the link is only slow. */
  private Duration answer = ANSWER;

  /**
   * Asks nothing yet.
   *
   * @param networks gives the network for calls within an era of the catalog, or within none for 0
   */
  public DeltaReader(LongFunction<Network> networks, Scheduler scheduler, List<String> members) {
    this.networks = networks;
    this.scheduler = scheduler;
    this.members = new ArrayList<>(members);
  }

  public static DeltaReader of(Operator operator) {
    return new DeltaReader(
        operator::within, operator.scheduler(), operator.file().read().catalogAddresses());
  }

  /**
   * Gives a sink all that had committed when the call began, and perhaps more, and then one
   * checkpoint. Returns the place after that.
   *
   * @throws IsochronException {@code HISTORY_GONE} if the stream cannot go on from that place.
   *     After any error the sink may have been given part of a batch.
   */
  public StreamPosition readToLatest(StreamPosition from, Consumer<StreamRecord> sink) {
    StreamPosition goal = null;
    for (StreamPosition at = from; ; ) {
      Page page = persist(at, goal == null);
      goal = goal == null ? page.checkpoint().head() : goal;
      at = read(page, at, sink, PATIENCE);
      if (at.covers(goal)) {
        sink.accept(page.checkpoint());
        return at;
      }
    }
  }

  private Page persist(StreamPosition from, boolean isFresh) {
    Deadline deadline = scheduler.deadline(PATIENCE);
    Backoff pauses = new Backoff(Duration.ofMillis(5), Duration.ofSeconds(1));
    StreamPosition latest = null;
    while (true) {
      try {
        if (isFresh && latest == null) {
          latest = ask(OperatorMethods.SITE, Done.DONE).head();
        }
        Page page = next(from, false);
        if (latest == null || !page.checkpoint().head().stampedAt().isBefore(latest.stampedAt())) {
          return page;
        }
        askAnother();
        throw SqlState.UNAVAILABLE.error("the catalog's members are behind their leader");
      } catch (IsochronException e) {
        if (!Refusals.isRefusal(e) || deadline.hasPassed()) {
          throw e;
        }
        scheduler.sleep(pauses.next());
      }
    }
  }

  /**
   * Asks one member what follows a place. That member may be behind the others.
   *
   * @param waits whether it is to wait a moment if nothing does
   */
  public Page next(StreamPosition from, boolean waits) {
    Page page = ask(StreamMethods.NEXT, new StreamMethods.Next(from, mostDeltas, waits));
    List<String> listed = CatalogMethods.Members.among(page.nodes()).addresses();
    listed.stream().filter(it -> !members.contains(it)).forEach(members::add);
    return page;
  }

  /** The address of the member that is being asked. */
  public String member() {
    return members.getFirst();
  }

  /** Turns to the next member. */
  public void askAnother() {
    Collections.rotate(members, -1);
  }

  private <Q, R> R ask(Method<Q, R> method, Q request) {
    Deadline due = scheduler.deadline(answer);
    Deadline prompt = scheduler.deadline(ANSWER.dividedBy(2));
    try {
      R reply = Futures.join(networks.apply(0).call(member(), method, request, answer));
      answer = prompt.hasPassed() ? answer : ANSWER;
      return reply;
    } catch (IsochronException e) {
      if (due.hasPassed() && answer.compareTo(LONGEST_ANSWER) < 0) {
        answer = answer.plus(ANSWER);
      }
      askAnother();
      throw e;
    }
  }

  /**
   * Gives a sink the batches of a page, one record at a time, and returns the place after them. It
   * stops before a batch that proves too large, which the next page will have in parts. If a table
   * is purged meanwhile it may stop within a batch, which the next page will begin again.
   *
   * @param patience how long to go on asking for rows that no node gives
   */
  public StreamPosition read(
      Page page, StreamPosition from, Consumer<StreamRecord> sink, Duration patience) {
    RowFetcher fetcher =
        new RowFetcher(networks.apply(page.era()), scheduler, page.nodes(), patience, window);
    try {
      return read(page, from, sink, fetcher);
    } finally {
      if (!page.batches().isEmpty()) {
        window =
            Math.clamp(
                fetcher.metSilence() ? window / 4 : window + window / 16,
                LEAST_WINDOW,
                MOST_WINDOW);
      }
    }
  }

  private StreamPosition read(
      Page page, StreamPosition from, Consumer<StreamRecord> sink, RowFetcher fetcher) {
    StreamPosition at = from;
    Iterator<Planned> unasked = page.batches().iterator();
    Deque<CompletableFuture<Optional<List<StreamRecord.Rows>>>> ahead = new ArrayDeque<>();
    for (Planned batch : page.batches()) {
      while (ahead.size() < BATCHES_AHEAD && unasked.hasNext()) {
        ahead.add(fetchIfSmall(fetcher, unasked.next()));
      }
      if (batch.begin().commits().getFirst().definitions().length > MOST_DEFINITION_BYTES) {
        throw SqlState.HISTORY_GONE.error(
            "a change of definitions after delta %d is too large to replay".formatted(at.delta()));
      }
      int commits = batch.begin().commits().size();
      try {
        List<StreamRecord.Rows> rows = Futures.join(ahead.remove()).orElse(null);
        if (rows == null && commits > 1) {
          rows = gather(fetcher, batch, BATCH_BYTES);
          if (rows == null) {
            mostDeltas = Math.ceilDiv(commits, 4);
            return at;
          }
        }
        sink.accept(batch.begin());
        if (rows == null) {
          fetcher.fetch(batch.shards(), sink::accept);
        } else {
          rows.forEach(sink);
        }
      } catch (IsochronException e) {
        if (e.state() == SqlState.UNDEFINED_TABLE && fetcher.metPurge()) {
          return at;
        }
        throw e;
      }
      sink.accept(new StreamRecord.End());
      at = batch.begin().to();
    }
    mostDeltas = Math.min(CatalogMethods.MOST_DELTAS, mostDeltas + 1 + mostDeltas / 8);
    return at;
  }

  /** Gives nothing for a batch whose rows are too many to be held until its turn. */
  private CompletableFuture<Optional<List<StreamRecord.Rows>>> fetchIfSmall(
      RowFetcher fetcher, Planned batch) {
    long rows =
        batch.begin().commits().stream()
            .mapToLong(it -> it.delta() == null ? 0 : it.delta().rowCount())
            .sum();
    return rows == 0 || rows > ROWS_AHEAD
        ? CompletableFuture.completedFuture(Optional.empty())
        : scheduler.spawn(
            () -> Optional.ofNullable(gather(fetcher, batch, BATCH_BYTES / BATCHES_AHEAD)));
  }

  /** All the rows of a batch, or null if they are too many. */
  private static @Nullable List<StreamRecord.Rows> gather(
      RowFetcher fetcher, Planned batch, long mostBytes) {
    List<StreamRecord.Rows> all = new ArrayList<>();
    AtomicLong bytes = new AtomicLong();
    try {
      fetcher.fetch(
          batch.shards(),
          rows -> {
            if (bytes.addAndGet(rows.packed().length) > mostBytes) {
              throw SqlState.LIMIT_EXCEEDED.error("these deltas have too many rows for one batch");
            }
            all.add(rows);
          });
      return all;
    } catch (IsochronException e) {
      if (e.state() == SqlState.LIMIT_EXCEEDED) {
        return null;
      }
      throw e;
    }
  }
}
