package io.isochron.cli.kestrel;

import io.isochron.core.error.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Knows which delta holds each version, and judges each read: it must be the workload's row at the
 * delta that it reports, and that delta no older than any seen before the read began. Thread-safe.
 */
public final class Judge {
  /** Reads that may wait for a load's acknowledgement. Past this many, they count as faults. */
  private static final int MOST_DEFERRED = 2_000_000;

  private record Answer(long id, long delta, @Nullable String row) {}

  private record Timeline(List<Long> deltas, boolean loading) {}

  private final Workload workload;
  private final AtomicLong newest = new AtomicLong();
  private final AtomicLong checked = new AtomicLong();
  private final List<Answer> deferred = new ArrayList<>();
  private volatile Timeline timeline = new Timeline(List.of(), false);
  private long faults;
  private @Nullable String firstFault;

  public Judge(Workload workload) {
    this.workload = workload;
  }

  /** The delta of each version that has been acknowledged. */
  public List<Long> deltas() {
    return timeline.deltas();
  }

  /** Call before the next version's load begins. */
  public synchronized void loading() {
    timeline = new Timeline(timeline.deltas(), true);
  }

  /** Call as soon as the load is acknowledged. */
  public synchronized void acknowledged(long delta) {
    newest.accumulateAndGet(delta, Math::max);
    timeline = new Timeline(Stream.concat(deltas().stream(), Stream.of(delta)).toList(), false);
    deferred.forEach(this::compare);
    deferred.clear();
  }

  /**
   * For a reader that does not make the loads, and so called {@link #loading} once. These are the
   * next versions' deltas, and no other version has one up to {@code through}.
   */
  public synchronized void committedElsewhere(List<Long> next, long through) {
    newest.accumulateAndGet(through, Math::max);
    timeline = new Timeline(Stream.concat(deltas().stream(), next.stream()).toList(), true);
    deferred.stream().filter(it -> it.delta() <= through).forEach(this::compare);
    deferred.removeIf(it -> it.delta() <= through);
  }

  /** The least delta that a read which begins now may report. */
  long floor() {
    return newest.get();
  }

  /** Judges a read that began after {@code floor} was taken. */
  void check(long id, long floor, long delta, @Nullable String row) {
    newest.accumulateAndGet(delta, Math::max);
    if (delta < floor) {
      fault("a read at delta %d began after delta %d had been seen".formatted(delta, floor));
      return;
    }
    Answer answer = new Answer(id, delta, row);
    Timeline known = timeline;
    if (!known.loading() || delta <= known.deltas().getLast() || !defer(answer)) {
      compare(answer);
    }
  }

  /** A reader can see a commit before the loader hears of it, and so before we know its delta. */
  private synchronized boolean defer(Answer answer) {
    if (!timeline.loading() || answer.delta() <= deltas().getLast()) {
      return false;
    }
    if (deferred.size() < MOST_DEFERRED) {
      deferred.add(answer);
    } else {
      fault("too many reads could not be checked, since a load was never acknowledged");
    }
    return true;
  }

  private void compare(Answer answer) {
    int place = Collections.binarySearch(deltas(), answer.delta());
    String expected = workload.row(answer.id(), place >= 0 ? place : -place - 2);
    checked.incrementAndGet();
    if (!Objects.equals(expected, answer.row())) {
      fault(
          "shipment %d at delta %d was read as %s, but is %s"
              .formatted(answer.id(), answer.delta(), answer.row(), expected));
    }
  }

  private synchronized void fault(String what) {
    faults++;
    firstFault = firstFault == null ? what : firstFault;
  }

  /** Returns how many reads were checked, or throws if any was wrong or stale. */
  public synchronized long verdict() {
    if (faults > 0) {
      throw SqlState.INTERNAL.error(faults + " reads were wrong or stale; first, " + firstFault);
    }
    return checked.get();
  }
}
