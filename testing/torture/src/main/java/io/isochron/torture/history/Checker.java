package io.isochron.torture.history;

import static io.isochron.torture.history.Event.NONE;

import io.isochron.torture.history.Event.Outcome;
import io.isochron.torture.history.Ledger.Commit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Holds a history against every {@link Rule}. Each write names its changes and gets a delta number,
 * so there is one order to check and none to search for.
 */
public final class Checker {
  static final String TOO_OLD = "72000";

  /** Besides these, classes 08 and 53: a lost connection, and a lack of room. */
  private static final Set<String> DOCUMENTED = Set.of("55P03", "40001", "40003", "23505", "55000");

  /** The oldest readable delta of a table lies between these two. */
  private record Floor(Watermark acknowledged, Watermark requested) {}

  private record Taking(Event.Write write, Event.Span span, boolean committed) {}

  private final List<Event> events;
  private final Verdict verdict = new Verdict();
  private final Map<String, TableModel> tables = new HashMap<>();
  private final Map<String, Floor> floors = new HashMap<>();

  /** The deltas that clients had been told of. */
  private final Watermark seen = new Watermark();

  private Checker(List<Event> events) {
    this.events = LostEvents.without(events, verdict);
  }

  public static Verdict check(List<Event> events) {
    return new Checker(events).run();
  }

  private Verdict run() {
    Ledger ledger =
        new Ledger(
            all(Event.Delta.class),
            all(Event.Recovery.class),
            all(Event.Write.class),
            all(Event.Absent.class),
            verdict);
    List<Event.Read> reads = all(Event.Read.class);
    reads.forEach(read -> seen.reach(read.span().ended(), read.delta()));
    for (Commit commit : ledger.commits()) {
      if (commit.first().outcome() == Outcome.COMMITTED) {
        seen.reach(commit.first().commit().ended(), commit.delta());
      }
    }
    all(Event.Truncation.class).forEach(this::truncate);
    all(Event.Archival.class).forEach(_ -> verdict.count("archivals"));
    ledger.commits().forEach(this::replay);
    checkExclusion(ledger);
    reads.forEach(read -> check(read, ledger.last()));
    all(Event.Failure.class).forEach(this::check);
    return verdict;
  }

  private <E extends Event> List<E> all(Class<E> kind) {
    return events.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  private TableModel table(String name) {
    return tables.computeIfAbsent(name, _ -> new TableModel());
  }

  private Floor floor(String table) {
    return floors.computeIfAbsent(table, _ -> new Floor(new Watermark(), new Watermark()));
  }

  private void truncate(Event.Truncation truncation) {
    Floor floor = floor(truncation.table());
    floor.requested().reach(truncation.span().began(), truncation.floor());
    if (truncation.acknowledged()) {
      verdict.count("truncations");
      floor.acknowledged().reach(truncation.span().ended(), truncation.floor());
    }
  }

  private void replay(Commit commit) {
    Event.Write write = commit.first();
    long newest = seen.before(write.commit().began());
    if (commit.delta() <= newest) {
      verdict.violate(
          Rule.WRITES_KEEP_REAL_ORDER,
          "%s is delta %d, but delta %d was seen before its COMMIT was sent"
              .formatted(write.brief(), commit.delta(), newest));
    }
    Map<String, List<Change>> byTable =
        write.changes().stream().collect(Collectors.groupingBy(Change::table));
    if (byTable.size() > 1) {
      verdict.count("commits of several tables");
    }
    if (write.changes().stream().anyMatch(Change.Alter.class::isInstance)) {
      verdict.count("changes of columns");
    }
    if (write.changes().stream().anyMatch(Change.Define.class::isInstance)) {
      verdict.count("migrations");
    }
    if (write.snapshot() != NONE) {
      verdict.count("commits after a read");
    }
    byTable.forEach(
        (name, changes) -> {
          long changed = table(name).lastChange(commit.delta());
          if (write.snapshot() != NONE && changed > write.snapshot()) {
            verdict.violate(
                Rule.SNAPSHOT_ISOLATION,
                "%s read at delta %d, and committed over the change to %s at delta %d"
                    .formatted(write.brief(), write.snapshot(), name, changed));
          }
          List<String> wrong = table(name).apply(commit.delta(), changes);
          // Of several tries in doubt, any may be the one whose counts held.
          if (commit.tries().size() == 1) {
            changes.stream()
                .filter(Change.Count.class::isInstance)
                .forEach(_ -> verdict.count("counts of changed rows"));
            wrong.forEach(it -> verdict.violate(Rule.COUNTS_ARE_EXACT, write.brief() + ": " + it));
          }
        });
  }

  /**
   * A write that commits surely holds a table from the end of its grant until it sends COMMIT. Any
   * other may have lost the table at once, so only the moment of its grant is sure.
   */
  private void checkExclusion(Ledger ledger) {
    Set<Event.Write> committed = Collections.newSetFromMap(new IdentityHashMap<>());
    ledger.commits().stream()
        .filter(commit -> commit.tries().size() == 1)
        .forEach(commit -> committed.add(commit.first()));
    Map<String, List<Taking>> takings = new HashMap<>();
    for (Event.Write write : all(Event.Write.class)) {
      for (Event.Grant grant : write.grants()) {
        takings
            .computeIfAbsent(grant.table(), _ -> new ArrayList<>())
            .add(new Taking(write, grant.span(), committed.contains(write)));
      }
    }
    takings.forEach(this::checkExclusion);
  }

  private void checkExclusion(String table, List<Taking> takings) {
    takings.sort(Comparator.comparingLong(taking -> taking.span().ended()));
    Taking holder = null;
    for (Taking next : takings) {
      if (holder != null
          && next.span().ended() < holder.write().commit().began()
          && (next.committed() || next.span().began() > holder.span().ended())) {
        verdict.violate(
            Rule.ONE_OPEN_WRITE,
            "%s took %s while %s held it"
                .formatted(next.write().brief(), table, holder.write().brief()));
      }
      holder = next.committed() ? next : holder;
    }
  }

  private void check(Event.Read read, long lastDelta) {
    verdict.count(read.query().getClass().getSimpleName().toLowerCase(Locale.ROOT) + " reads");
    verdict.count("reads on " + read.engine());
    verdict.count(
        read.isMonotonic()
            ? "monotonic reads"
            : read.asked() == NONE ? "reads of the latest delta" : "reads of a named delta");
    long oldest = read.query() instanceof Query.Changes changes ? changes.after() : read.delta();
    long newest = seen.before(read.span().began());
    if (read.isMonotonic()) {
      if (read.delta() < read.least()) {
        verdict.violate(Rule.NEVER_GOES_BACK, read + " is older than its connection knew of");
      } else if (read.delta() < newest) {
        verdict.count("monotonic reads behind the latest delta");
      }
    } else if (read.asked() == NONE && read.delta() < newest) {
      verdict.violate(
          Rule.LATEST_IS_FRESH, "delta %d had been seen before %s".formatted(newest, read));
    }
    if (read.delta() > lastDelta) {
      verdict.violate(
          Rule.ACKNOWLEDGED_IS_SAVED,
          "sys.deltas ends at %d, before %s".formatted(lastDelta, read));
    } else if (read.asked() != NONE && read.delta() != read.asked()) {
      verdict.violate(Rule.READ_IS_EXACT, read + " was answered at another delta");
    } else if (!read.isMonotonic()
        && oldest < floor(read.table()).acknowledged().before(read.span().began())) {
      verdict.violate(Rule.RETENTION_IS_EXACT, "truncated history answered " + read);
    } else {
      List<String> expected = expected(read);
      if (!expected.equals(read.lines())) {
        verdict.violate(Rule.READ_IS_EXACT, read + " should be " + expected);
      }
    }
  }

  private List<String> expected(Event.Read read) {
    if (!(read.query() instanceof Query.Versions of)) {
      return table(read.table()).answer(read.query(), read.delta());
    }
    // Versions that ended between the two floors may be there or not, but only the oldest can go.
    Floor floor = floor(read.table());
    long least = floor.acknowledged().before(read.span().began());
    long most = floor.requested().before(read.span().ended());
    List<TableModel.Shown> versions = table(read.table()).versions(of.key(), read.delta());
    long mustBeGone = versions.stream().filter(version -> version.to() <= least).count();
    long mayBeGone = versions.stream().filter(version -> version.to() <= most).count();
    long gone = Math.clamp((long) versions.size() - read.lines().size(), mustBeGone, mayBeGone);
    return versions.stream().skip(gone).map(TableModel.Shown::line).toList();
  }

  private void check(Event.Failure failure) {
    String state = failure.state();
    verdict.count("errors " + state);
    if (state.equals(TOO_OLD)) {
      // A truncation may overtake even a read of the latest delta.
      long delta = failure.asked() == NONE ? seen.before(failure.span().began()) : failure.asked();
      if (failure.ofHistory()) {
        delta =
            Math.min(delta, floor(failure.table()).acknowledged().before(failure.span().began()));
      }
      if (delta >= floor(failure.table()).requested().before(failure.span().ended())) {
        verdict.violate(Rule.RETENTION_IS_EXACT, "retained history was refused: " + failure);
      }
    } else if (!DOCUMENTED.contains(state) && !state.startsWith("08") && !state.startsWith("53")) {
      verdict.violate(Rule.ERRORS_ARE_DOCUMENTED, failure.toString());
    }
  }
}
