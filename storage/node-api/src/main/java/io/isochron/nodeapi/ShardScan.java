package io.isochron.nodeapi;

import io.isochron.catalog.state.Node;
import io.isochron.core.batch.Shards;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Backoff;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.MemoryBudget;
import io.isochron.core.run.MemoryBudget.Account;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.run.MemoryBudget.Need;
import io.isochron.engine.Scan;
import io.isochron.engine.fragment.Page;
import io.isochron.engine.fragment.PageCursor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part of a scan, from whichever copies can give it. It starts at once, and reads a
 * little ahead. While memory is short, an ordered scan reads only when it is asked.
 *
 * <p>If a copy fails part-way, an ordered scan carries on elsewhere after the last key it got. An
 * unordered one cannot, so it hands over nothing until one copy has given it everything.
 */
public final class ShardScan implements PageCursor {
  private static final String PURPOSE = "the rows of a scan";
  private static final long MOST_HELD_BYTES = 256 << 20;

  /** Shards are read in turn, so each must get on with its work while it has little to show. */
  private static final long AHEAD_BYTES = 512 << 10;

  /** Counted for each page, so that empty ones are bounded too. */
  private static final int PAGE_BYTES = 100;

  /** What a reply usually takes at most. */
  private static final long REPLY_BYTES = 1 << 20;

  /** What a scan takes while it is open, and what more while a thread reads for it. */
  private static final long OPEN_BYTES = 2 << 10;

  private static final long READING_BYTES = 14 << 10;

  /** What the scans of all a table's shards take as they begin. */
  public static final long TABLE_BYTES = Shards.DEFAULT * (OPEN_BYTES + READING_BYTES);

  /** After this long, a scan that every copy refuses is waiting, and no longer beginning. */
  private static final Duration BEGINNING = Duration.ofSeconds(1);

  private final CompletableFuture<Done> underWay = new CompletableFuture<>();
  private final Account account;
  private final Hold memory;

  /** The size of the page that was last handed over, which its reader holds until the next. */
  private long lent;

  private final Peers peers;
  private final Route route;
  private final Program program;
  private final Deque<Page> ready = new ArrayDeque<>();
  private volatile boolean closed;
  private @Nullable CompletableFuture<Stretch> ahead;
  private volatile @Nullable Node server;

  // Used by one read-ahead task at a time.
  private Scan rest;
  private @Nullable Source source;
  private boolean ended;

  /** Short at first, to get past a paused node; longer after each failure, for a slow network. */
  private final Backoff timeouts = new Backoff(Duration.ofMillis(1200), Duration.ofSeconds(20));

  private Duration timeout = timeouts.next();

  private record Source(Node node, ReadCalls.NextPage next) {}

  /** Some pages, and the next ones if those are being read already. */
  private record Stretch(List<Page> pages, @Nullable CompletableFuture<Stretch> next) {}

  public ShardScan(Peers peers, Route route, Scan scan, Program program) {
    this(peers, route, scan, program, MemoryBudget.unlimited());
  }

  /** A scan whose pages count against a client's memory. */
  public ShardScan(Peers peers, Route route, Scan scan, Program program, Account account) {
    this.account = account;
    memory = account.hold(PURPOSE);
    this.peers = peers;
    this.route = route;
    this.rest = scan;
    this.program = program;
    memory.set(OPEN_BYTES);
    ahead = readAhead(AHEAD_BYTES);
    if (ahead == null) {
      underWay.complete(Done.DONE);
    }
  }

  /**
   * Completes once its first read has ended, or waits for a copy to return. That depends on no
   * client.
   */
  public CompletableFuture<Done> underWay() {
    return underWay;
  }

  /** The node that last sent pages, if any has. */
  public @Nullable Node server() {
    return server;
  }

  /** Whether {@link #next} would return without waiting. */
  public boolean isReady() {
    while (ready.isEmpty() && ahead != null && ahead.state() == Future.State.SUCCESS) {
      take(ahead.resultNow());
    }
    return !ready.isEmpty() || isExhausted();
  }

  private boolean isExhausted() {
    return ahead == null && ended;
  }

  @Override
  public @Nullable Page next() {
    memory.add(-lent);
    lent = 0;
    while (ready.isEmpty() && !isExhausted()) {
      if (ahead == null) {
        ahead = readStretch(0, account.hold(PURPOSE));
      }
      take(Futures.join(ahead));
    }
    Page page = ready.poll();
    lent = page == null ? 0 : page.bytes().length;
    return page;
  }

  private void take(Stretch stretch) {
    ready.addAll(stretch.pages);
    ahead = stretch.next != null || ended ? stretch.next : readAhead(AHEAD_BYTES);
  }

  @Override
  public void close() {
    closed = true;
    memory.close();
    if (ahead == null) {
      abandonSource();
    } else {
      abandonAfter(ahead);
    }
  }

  private void abandonAfter(CompletableFuture<Stretch> reading) {
    Futures.always(
        reading,
        () -> {
          CompletableFuture<Stretch> next =
              reading.state() == Future.State.SUCCESS ? reading.resultNow().next : null;
          if (next == null) {
            abandonSource();
          } else {
            abandonAfter(next);
          }
        });
  }

  /** Null if there is no memory to spare. An unordered scan's few rows are worth the risk. */
  private @Nullable CompletableFuture<Stretch> readAhead(long room) {
    Hold expected = account.hold(PURPOSE);
    return !rest.ordered() || expected.trySet(REPLY_BYTES, Need.SPARE)
        ? readStretch(room, expected)
        : null;
  }

  private CompletableFuture<Stretch> readStretch(long room, Hold expected) {
    return peers
        .scheduler()
        .spawn(
            () -> {
              List<Page> pages;
              try (expected) {
                if (!expected.tryAdd(READING_BYTES, Need.PASSING)) {
                  throw expected.refusal(READING_BYTES);
                }
                pages = read();
              } finally {
                underWay.complete(Done.DONE);
              }
              long left =
                  room - pages.stream().mapToLong(page -> PAGE_BYTES + page.bytes().length).sum();
              return new Stretch(pages, ended || closed || left <= 0 ? null : readAhead(left));
            });
  }

  /** The next pages that are safe to hand over. */
  private List<Page> read() {
    Deadline deadline = peers.scheduler().deadline(route.maxWait());
    Backoff pauses = new Backoff(Duration.ofMillis(2), Duration.ofMillis(100));
    Deadline beginning = peers.scheduler().deadline(BEGINNING);
    Refusals refusals = new Refusals();
    while (!closed) {
      List<Node> candidates =
          program instanceof Program.Fragment
              ? route.candidatesForQuery(peers)
              : route.candidates(peers);
      if (source != null) {
        candidates.addFirst(source.node);
      }
      for (Node node : candidates) {
        long began = peers.scheduler().nanoTime();
        try {
          return readFrom(node);
        } catch (IsochronException e) {
          if (source != null) {
            // It was being served until now, so the wait begins afresh; but only once for each
            // node.
            deadline =
                refusals.include(node) ? deadline : peers.scheduler().deadline(route.maxWait());
          }
          abandonSource();
          if (!Refusals.isRefusal(e) && !isTooSmallForPlainRows(e)) {
            throw e;
          }
          if (refusals.add(node, e) && peers.scheduler().nanoTime() - began >= timeout.toNanos()) {
            timeout = timeouts.next();
          }
        }
      }
      if (deadline.hasPassed() || refusals.areFinal(candidates)) {
        throw refusals.error(route.copy());
      }
      if (beginning.hasPassed()) {
        underWay.complete(Done.DONE);
      }
      peers.scheduler().sleep(pauses.next());
    }
    throw abandoned();
  }

  /** Where a scan computes nothing, the memory that it needs depends on the engine and the node. */
  private boolean isTooSmallForPlainRows(IsochronException failure) {
    return failure.state() == SqlState.OUT_OF_MEMORY
        && rest.ordered()
        && program instanceof Program.Versions;
  }

  private List<Page> readFrom(Node node) {
    List<Page> pages;
    try (Hold arriving = account.hold(PURPOSE)) {
      pages = gather(node, arriving);
    }
    memory.add(pages.stream().mapToLong(page -> page.bytes().length).sum());
    return pages;
  }

  private List<Page> gather(Node node, Hold arriving) {
    List<Page> pages = new ArrayList<>();
    long bytes = 0;
    while (!ended && (pages.isEmpty() || !rest.ordered())) {
      if (closed) {
        throw abandoned();
      }
      ReadCalls.Pages reply =
          source == null
              ? peers.awaitPages(
                  node,
                  ReadCalls.OPEN_SCAN,
                  new ReadCalls.OpenScan(route.copy(), route.needed(), rest, program),
                  timeout)
              : peers.awaitPages(node, ReadCalls.NEXT_PAGE, source.next, timeout);
      long received = (source == null ? 0 : source.next.received()) + reply.pages().size();
      ended = reply.ended();
      server = node;
      source = ended ? null : new Source(node, new ReadCalls.NextPage(reply.cursor(), received));
      pages.addAll(reply.pages());
      bytes += reply.pages().stream().mapToLong(page -> page.bytes().length).sum();
      arriving.set(bytes);
      if (bytes > MOST_HELD_BYTES) {
        throw SqlState.OUT_OF_MEMORY.error(
            "one shard's partial result is over 256 MB; group or sort fewer rows at a time");
      }
    }
    for (Page page : pages) {
      if (rest.ordered() && page.lastKey() != null) {
        rest = rest.within(rest.keys().after(page.lastKey()));
      }
    }
    return pages;
  }

  private void abandonSource() {
    if (source != null) {
      Futures.bestEffort(
          peers.call(source.node, ReadCalls.CLOSE_SCAN, source.next.cursor(), timeout),
          "closing a scan");
      source = null;
    }
  }

  private static IsochronException abandoned() {
    return SqlState.CANCELLED.error("the scan was closed");
  }
}
