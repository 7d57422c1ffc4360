package io.isochron.host.copy;

import static io.isochron.core.error.Invariants.invariant;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.HealthCalls;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds the open instance of one copy while it may serve, and says why when it may not. */
final class CopySlot {
  private static final Logger LOG = LoggerFactory.getLogger(CopySlot.class);

  private final CopyId id;
  private final Runnable wakeLoop;
  private volatile @Nullable CopyHandle serving;
  private volatile HealthCalls.Condition idle = HealthCalls.Condition.OPENING;

  CopySlot(CopyId id, Runnable wakeLoop) {
    this.id = id;
    this.wakeLoop = wakeLoop;
  }

  /** The copy, to be closed after use; null if it is not serving. */
  @Nullable CopyHandle tryAcquire() {
    CopyHandle handle = serving;
    return handle != null && handle.retain() ? handle : null;
  }

  CopyHandle acquire() {
    CopyHandle handle = tryAcquire();
    if (handle == null) {
      throw SqlState.UNAVAILABLE.error("its copy is " + idle.name().toLowerCase(Locale.ROOT));
    }
    return handle;
  }

  /** Runs an apply. After one that fails, the copy is opened afresh. */
  void change(Consumer<Copy> apply) {
    try (CopyHandle handle = acquire()) {
      try {
        apply.accept(handle.copy());
      } catch (IsochronException e) {
        IsochronException failure = handle.screen(e);
        withdraw(handle, HealthCalls.Condition.OPENING);
        throw failure;
      }
    }
  }

  synchronized HealthCalls.CopyReport report() {
    CopyHandle handle = serving;
    return handle == null
        ? new HealthCalls.CopyReport(idle, 0, 0)
        : new HealthCalls.CopyReport(
            HealthCalls.Condition.SERVING, handle.copy().applied(), handle.copy().durable());
  }

  synchronized void serve(Copy copy) {
    invariant(serving == null, "a copy has one open instance that serves");
    serving = new CopyHandle(this, copy);
  }

  boolean serves(CopyHandle handle) {
    return handle.equals(serving);
  }

  /** Stops new reads. Those that are running finish first. */
  void withdraw(HealthCalls.Condition reason) {
    CopyHandle handle;
    synchronized (this) {
      handle = serving;
      idle = reason;
      serving = null;
    }
    if (handle != null) {
      handle.close();
    }
  }

  /** Withdraws an instance, unless it has been withdrawn already. Returns whether it did. */
  synchronized boolean withdraw(CopyHandle handle, HealthCalls.Condition reason) {
    boolean current = handle.equals(serving);
    if (current) {
      withdraw(reason);
    }
    return current;
  }

  void hurry() {
    wakeLoop.run();
  }

  void reopen(CopyHandle handle) {
    if (withdraw(handle, HealthCalls.Condition.OPENING)) {
      wakeLoop.run();
    }
  }

  void fence(CopyHandle handle, String reason) {
    if (withdraw(handle, HealthCalls.Condition.FENCED)) {
      LOG.error("copy {} is fenced: {}", id, reason);
      wakeLoop.run();
    }
  }
}
