package io.isochron.host.copy;

import io.isochron.core.batch.KeyRange;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.Backoff;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Scheduler;
import io.isochron.core.run.Signal;
import io.isochron.engine.fragment.Page;
import io.isochron.engine.fragment.PageCursor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An ordered scan whose next few ranges are fetched at once, each from the least busy source. A
 * source that fails, or keeps the reader waiting for much longer than another would, loses its
 * range and gets none for a while. As with any ordered scan, a key's versions may then come twice.
 */
final class SpreadScan implements PageCursor {
  private static final Logger LOG = LoggerFactory.getLogger(SpreadScan.class);

  /** One is being read, and the others keep as many cores of the sources busy. */
  private static final int WINDOW = 5;

  /** A fetch is slow once it has taken a glance, and so many times another source's last. */
  private static final int SLOW = 3;

  private static final Duration GLANCE = Duration.ofMillis(50);

  interface Opener {
    /** With no node, it reads from whichever can, and its failure is final. */
    PageCursor open(KeyRange keys, @Nullable String node);
  }

  private final class Source {
    final String node;
    final Backoff rests = new Backoff(Duration.ofSeconds(1), Duration.ofSeconds(30));
    Deadline rest = scheduler.deadline(Duration.ZERO);
    int fetches;
    int turns;

    /** What it last took to send a range, or all that there was room for. */
    @Nullable Long nanos;

    Source(String node) {
      this.node = node;
    }
  }

  private static final class Part {
    final Deque<Page> pages = new ArrayDeque<>();
    KeyRange rest;
    long bytes;
    boolean isWhole = true;
    boolean hasEnded;
    @Nullable Fetch fetch;
    @Nullable IsochronException failure;

    Part(KeyRange keys) {
      rest = keys;
    }
  }

  private final class Fetch {
    final Part part;
    final @Nullable Source source;

    /** When it would have begun, had it never waited for the reader. */
    long since = scheduler.nanoTime();

    @Nullable Long pausedAt;

    Fetch(Part part, @Nullable Source source) {
      this.part = part;
      this.source = source;
    }
  }

  private final Scheduler scheduler;
  private final Opener opener;
  private final long mostPartBytes;
  private final Signal changed = new Signal();

  // Guarded by this, as is all that they hold.
  private final List<Source> sources;
  private final Deque<KeyRange> later;
  private final Deque<Part> window = new ArrayDeque<>();

  /** A range that has more than {@code mostPartBytes} to show waits for the reader. */
  SpreadScan(
      Scheduler scheduler,
      List<KeyRange> ranges,
      List<String> nodes,
      Opener opener,
      long mostPartBytes) {
    this.scheduler = scheduler;
    this.opener = opener;
    this.mostPartBytes = mostPartBytes;
    sources = nodes.stream().map(Source::new).toList();
    later = new ArrayDeque<>(ranges);
  }

  @Override
  public @Nullable Page next() {
    while (!changed.await(this::isReady, scheduler.deadline(GLANCE))) {
      overtakeIfSlow();
    }
    Page page = take();
    changed.raise();
    return page;
  }

  private synchronized boolean isReady() {
    while (!window.isEmpty() && window.getFirst().hasEnded && window.getFirst().pages.isEmpty()) {
      window.removeFirst();
    }
    while (window.size() < WINDOW && !later.isEmpty()) {
      window.add(new Part(later.removeFirst()));
    }
    window.stream()
        .filter(part -> part.fetch == null && !part.hasEnded && part.failure == null)
        .forEach(this::begin);
    Part head = window.peekFirst();
    return head == null || !head.pages.isEmpty() || head.failure != null;
  }

  private synchronized @Nullable Page take() {
    Part head = window.peekFirst();
    if (head == null) {
      return null;
    }
    if (head.failure != null) {
      throw head.failure;
    }
    Page page = head.pages.removeFirst();
    head.bytes -= page.bytes().length;
    return page;
  }

  private void begin(Part part) {
    Optional<Source> source =
        sources.stream()
            .filter(it -> it.rest.hasPassed())
            .min(
                Comparator.<Source>comparingInt(it -> it.fetches).thenComparingInt(it -> it.turns));
    source.ifPresent(
        it -> {
          it.fetches++;
          it.turns++;
        });
    Fetch fetch = new Fetch(part, source.orElse(null));
    part.fetch = fetch;
    KeyRange keys = part.rest;
    scheduler.start(() -> run(fetch, keys));
  }

  private synchronized void overtakeIfSlow() {
    Fetch fetch = window.isEmpty() ? null : window.getFirst().fetch;
    Source slow = fetch == null ? null : fetch.source;
    if (fetch == null || slow == null) {
      return;
    }
    long bar = (scheduler.nanoTime() - fetch.since - GLANCE.toNanos()) / SLOW;
    if (sources.stream()
        .anyMatch(
            it -> !it.equals(slow) && it.rest.hasPassed() && it.nanos != null && it.nanos < bar)) {
      putToRest(slow);
    }
  }

  private void putToRest(Source source) {
    source.rest = scheduler.deadline(source.rests.next());
    source.nanos = null;
    for (Part part : window) {
      if (part.fetch != null && source.equals(part.fetch.source)) {
        part.fetch = null;
        part.isWhole = false;
      }
    }
  }

  private void run(Fetch fetch, KeyRange keys) {
    try (PageCursor pages = opener.open(keys, fetch.source == null ? null : fetch.source.node)) {
      while (add(fetch, pages.next())) {
        changed.raise();
        while (!changed.await(() -> mayGoOn(fetch), scheduler.deadline(Duration.ofMinutes(1)))) {
          // The reader is busy.
        }
      }
    } catch (IsochronException e) {
      fail(fetch, e);
    } finally {
      leave(fetch);
      changed.raise();
    }
  }

  /** Returns whether the fetch is to go on. */
  private synchronized boolean add(Fetch fetch, @Nullable Page page) {
    Part part = fetch.part;
    if (!fetch.equals(part.fetch)) {
      return false;
    }
    boolean fillsPart = page == null || part.bytes + page.bytes().length > mostPartBytes;
    if (fillsPart && fetch.source != null && part.isWhole) {
      fetch.source.nanos = scheduler.nanoTime() - fetch.since;
    }
    if (page == null) {
      part.hasEnded = true;
      part.fetch = null;
      return false;
    }
    part.pages.add(page);
    part.bytes += page.bytes().length;
    if (page.lastKey() != null) {
      part.rest = part.rest.after(page.lastKey());
    }
    return true;
  }

  private synchronized boolean mayGoOn(Fetch fetch) {
    long now = scheduler.nanoTime();
    if (fetch.pausedAt != null) {
      fetch.since += now - fetch.pausedAt;
    }
    boolean hasRoom = !fetch.equals(fetch.part.fetch) || fetch.part.bytes <= mostPartBytes;
    fetch.pausedAt = hasRoom ? null : now;
    return hasRoom;
  }

  private synchronized void fail(Fetch fetch, IsochronException failure) {
    if (!fetch.equals(fetch.part.fetch)) {
      return;
    }
    if (fetch.source == null) {
      fetch.part.failure = failure;
      fetch.part.fetch = null;
    } else {
      LOG.debug("{} is left out of a rebuild for now: {}", fetch.source.node, failure.getMessage());
      putToRest(fetch.source);
    }
  }

  private synchronized void leave(Fetch fetch) {
    if (fetch.source != null) {
      fetch.source.fetches--;
    }
  }

  @Override
  public void close() {
    synchronized (this) {
      window.forEach(part -> part.fetch = null);
      window.clear();
      later.clear();
    }
    changed.raise();
  }
}
