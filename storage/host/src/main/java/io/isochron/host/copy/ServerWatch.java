package io.isochron.host.copy;

import io.isochron.core.error.IsochronException;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import io.isochron.engine.server.ServerEngine;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices trouble with an engine's server while no read or apply does, so that the node stops
 * reporting copies that it may no longer have. No answer rests on it: every read checks for itself.
 */
public final class ServerWatch {
  private static final Logger LOG = LoggerFactory.getLogger(ServerWatch.class);
  private static final Duration CHECK_PAUSE = Duration.ofMillis(200);
  private static final Duration SWEEP_PAUSE = Duration.ofSeconds(10);

  private final ServerEngine engine;
  private final Copies copies;
  private Iterator<CopyId> round = Collections.emptyIterator();

  private ServerWatch(ServerEngine engine, Copies copies) {
    this.engine = engine;
    this.copies = copies;
  }

  public static void start(Scheduler scheduler, ServerEngine engine, Copies copies) {
    RetryingTask.repeat(
        scheduler, "watching the server", CHECK_PAUSE, new ServerWatch(engine, copies)::checkNext);
    RetryingTask sweeping = new RetryingTask(scheduler, "sweeping the server", engine::sweep);
    sweeping.wake(); // The first also notes whose the namespace is, which must not wait.
    RetryingTask.repeat(scheduler, "timing sweeps", SWEEP_PAUSE, sweeping::wake);
  }

  /** What has happened to one copy has probably happened to all, and opening them finds out. */
  private void checkNext() {
    if (!round.hasNext()) {
      round = engine.stored().iterator();
    }
    try {
      if (round.hasNext()) {
        ifServing(round.next(), handle -> handle.copy().verify());
      }
    } catch (IsochronException e) {
      LOG.warn("every copy will be opened afresh: {}", e.getMessage());
      engine.stored().forEach(id -> ifServing(id, CopyHandle::reopen));
    }
  }

  private void ifServing(CopyId id, Consumer<CopyHandle> action) {
    CopyHandle handle;
    try {
      handle = copies.acquire(id);
    } catch (IsochronException e) {
      LOG.trace("copy {} is left to its follower: {}", id, e.getMessage());
      return;
    }
    try (handle) {
      action.accept(handle);
    }
  }
}
