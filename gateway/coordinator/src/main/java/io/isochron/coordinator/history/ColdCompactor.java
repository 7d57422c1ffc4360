package io.isochron.coordinator.history;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.TableHistory;
import io.isochron.nodeapi.Program;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Keeps a table's cold history in periods of few ranges, and free of what can no longer be read. No
 * answer depends on its work. One thread at a time; its calls block.
 */
public final class ColdCompactor {
  /** Once a snapshot has proved too large, its period must grow by one part in this many. */
  private static final int GROWTH = 4;

  private final Archiver archiver;
  private final PeriodSize size;

  /** By table and the period's first delta, its rows when its snapshot last proved too large. */
  private final Map<Integer, Map<Long, Long>> tooSmall = new HashMap<>();

  public ColdCompactor(Archiver archiver, PeriodSize size) {
    this.archiver = archiver;
    this.size = size;
  }

  /** Takes the most urgent step, and returns false if there was none. */
  public boolean step(Table table, Pace pace) {
    TableHistory history = table.history();
    List<Period> periods = Period.allOf(history);
    for (Period period : periods) {
      ColdRange snapshot = period.closing();
      if (snapshot != null && isSpent(snapshot, period, history)) {
        archiver.submit(new Command.DropSnapshot(table.id(), snapshot.through()));
        return true;
      }
    }
    Optional<Step> due =
        Rewrites.trim(history)
            .or(() -> snapshot(table, periods, pace))
            .or(
                () ->
                    periods.stream()
                        .flatMap(it -> Rewrites.join(it, history).stream())
                        .findFirst());
    due.ifPresent(step -> archiver.move(table, step, pace.suiting(step)));
    return due.isPresent();
  }

  /** Whether it is damaged, has rows that no tag sees, or has outlived most of its period. */
  private boolean isSpent(ColdRange snapshot, Period period, TableHistory history) {
    long delta = snapshot.through();
    return snapshot.damagedFiles() > 0
        || delta <= history.kept()
            && (!Objects.equals(snapshot.thinning(), history.thinningOf(delta, delta))
                || 2 * period.rows() < Math.max(1, size.times() * snapshot.rows()));
  }

  /** The newest first, since a snapshot is read from the period that it falls in. */
  private Optional<Step> snapshot(Table table, List<Period> periods, Pace pace) {
    PeriodSize wanted = size.after(table.history().snapshots().size());
    List<Period> candidates =
        periods.reversed().stream().flatMap(it -> closable(it, wanted).stream()).toList();
    if (candidates.isEmpty()) {
      tooSmall.remove(table.id());
      return Optional.empty();
    }
    Map<Long, Long> tried = tooSmall.computeIfAbsent(table.id(), _ -> new HashMap<>());
    tried
        .keySet()
        .retainAll(candidates.stream().map(ColdCompactor::start).collect(Collectors.toSet()));
    for (Period period : candidates) {
      long before = tried.getOrDefault(start(period), 0L);
      if (period.rows() > before + before / GROWTH) {
        long delta = period.ranges().getLast().through();
        Step step = new Step(delta, delta, period.rows() / size.times());
        Program.Size snapshot = archiver.weigh(table, step, pace.suiting(step));
        if (snapshot.rows() <= step.rows() && size.times() * snapshot.bytes() <= period.bytes()) {
          return Optional.of(step);
        }
        tried.put(start(period), period.rows());
      }
    }
    return Optional.empty();
  }

  private static long start(Period period) {
    return period.ranges().getFirst().after();
  }

  /** All of an open period, or the first part of a closed one, if that seems large enough. */
  static Optional<Period> closable(Period period, PeriodSize wanted) {
    ColdRange closing = period.closing();
    if (closing == null) {
      return Optional.of(period).filter(it -> wanted.suffices(it.rows(), it.bytes(), it.opening()));
    }
    int count = period.ranges().size();
    for (long rows = 0, bytes = 0; count > 0 && !wanted.suffices(rows, bytes, closing); count--) {
      rows += period.ranges().get(count - 1).rows();
      bytes += period.ranges().get(count - 1).bytes();
    }
    return Optional.of(new Period(period.opening(), period.ranges().subList(0, count), null))
        .filter(it -> wanted.suffices(it.rows(), it.bytes(), closing));
  }
}
