package io.isochron.gateway.users;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Actor;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Scheduler;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns a gateway's failed logins into events. Events are kept for ever and anyone can fail to log
 * in, so they are rationed: attempts that must wait are counted together, and none goes uncounted.
 * Thread-safe.
 */
public final class FailedLogins {
  private static final Logger LOG = LoggerFactory.getLogger(FailedLogins.class);

  /** How long one event's ration takes to come back. */
  private static final Duration PER_EVENT = Duration.ofSeconds(10);

  /** The rations that can be saved up. */
  private static final int BURST = 60;

  /** The least time between two entries in the catalog's log. */
  private static final Duration REST = Duration.ofMillis(200);

  /** So many sources are told apart in full, and as many more by their user, if that exists. */
  private static final int MOST_SOURCES = 8;

  private static final String VARIOUS = "of various kinds";
  private static final Source OTHERS = new Source(new Actor("", null, null), VARIOUS);

  private record Source(Actor actor, String reason) {}

  private record Attempts(long count, Instant first, Instant last) {
    Attempts plus(Attempts later) {
      return new Attempts(count + later.count, first, later.last);
    }
  }

  private final Scheduler scheduler;
  private final Predicate<String> isUser;
  private final Consumer<List<Command.FailedLogin>> catalog;
  private Map<Source, Attempts> waiting = new LinkedHashMap<>();
  private boolean isSending;

  /** When all the rations used so far will have come back, by the scheduler's nanoseconds. */
  private long repaidAt;

  /** The last argument saves events, and may block or refuse. */
  public FailedLogins(
      Scheduler scheduler, Predicate<String> isUser, Consumer<List<Command.FailedLogin>> catalog) {
    this.scheduler = scheduler;
    this.isUser = isUser;
    this.catalog = catalog;
    repaidAt = scheduler.nanoTime();
  }

  /** Does not block. */
  public synchronized void note(
      String user, @Nullable String address, String application, String reason) {
    Instant now = scheduler.now();
    Actor actor = Actor.of(Actor.printable(user), address, application);
    add(new Source(actor, reason), new Attempts(1, now, now));
    if (!isSending) {
      isSending = true;
      scheduler.start(this::sendAll);
    }
  }

  /** A flood of made-up names must not hide which real user is under attack. */
  private void add(Source source, Attempts attempts) {
    Source counted = source;
    if (!waiting.containsKey(counted) && waiting.size() >= MOST_SOURCES) {
      counted = new Source(new Actor(source.actor.login(), null, null), VARIOUS);
      if (!waiting.containsKey(counted)
          && (waiting.size() > 2 * MOST_SOURCES || !isUser.test(source.actor.login()))) {
        counted = OTHERS;
      }
    }
    waiting.merge(counted, attempts, Attempts::plus);
  }

  private void sendAll() {
    do {
      flush();
      scheduler.sleep(rest());
    } while (goesOn());
  }

  private synchronized Duration rest() {
    Duration owed =
        Duration.ofNanos(repaidAt - scheduler.nanoTime()).minus(PER_EVENT.multipliedBy(BURST));
    return owed.compareTo(REST) > 0 ? owed : REST;
  }

  private synchronized boolean goesOn() {
    isSending = !waiting.isEmpty();
    return isSending;
  }

  /** Sends what waits, whether or not its time has come. Blocks. */
  public void flush() {
    Map<Source, Attempts> taken = take();
    if (taken.isEmpty()) {
      return;
    }
    List<Command.FailedLogin> all = new ArrayList<>();
    taken.forEach(
        (source, it) -> all.add(new Command.FailedLogin(source.actor, words(source, it))));
    try {
      catalog.accept(all);
    } catch (IsochronException e) {
      LOG.warn("These failed logins are not in sys.events ({}): {}", e.getMessage(), all);
      if (e.state() == SqlState.UNAVAILABLE) {
        putBack(taken);
      }
    }
  }

  private synchronized Map<Source, Attempts> take() {
    Map<Source, Attempts> taken = waiting;
    waiting = new LinkedHashMap<>();
    long now = scheduler.nanoTime();
    repaidAt = now + Math.max(0, repaidAt - now) + PER_EVENT.toNanos() * taken.size();
    return taken;
  }

  private synchronized void putBack(Map<Source, Attempts> taken) {
    Map<Source, Attempts> later = waiting;
    waiting = taken;
    later.forEach(this::add);
  }

  private static String words(Source source, Attempts attempts) {
    return attempts.count == 1
        ? "1 attempt, at %s: %s".formatted(attempts.first, source.reason)
        : "%d attempts, from %s to %s: %s"
            .formatted(attempts.count, attempts.first, attempts.last, source.reason);
  }
}
