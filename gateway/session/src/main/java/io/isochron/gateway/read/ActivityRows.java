package io.isochron.gateway.read;

import io.isochron.catalog.state.AdvisoryLock;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Rights;
import io.isochron.catalog.state.Table;
import io.isochron.gateway.activity.Activity;
import io.isochron.gateway.session.SessionState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The sessions of all gateways and their locks, as one user may see them. */
final class ActivityRows {
  private final CatalogState state;
  private final Rights rights;
  private final Map<Integer, Activity.Report> sessions = new TreeMap<>();
  private final Map<Long, Integer> pidsOfWrites = new HashMap<>();
  private final Set<Integer> queued;

  /** Blocks while it asks the gateways. */
  ActivityRows(SessionState session, CatalogState state, Rights rights) {
    this.state = state;
    this.rights = rights;
    for (Activity.Report report :
        session.cluster().connections().ofAllGateways(state, session::warn)) {
      sessions.put(report.pid(), report);
      pidsOfWrites.put(report.write(), report.pid());
    }
    queued =
        state.sessions().locks().values().stream()
            .filter(it -> !it.granted())
            .map(AdvisoryLock::pid)
            .collect(Collectors.toSet());
  }

  Stream<List<@Nullable Object>> sessions() {
    return sessions.values().stream()
        .filter(it -> rights.actsFor(it.user()))
        .map(
            it ->
                Cells.row(
                    it.pid(),
                    it.user(),
                    it.application(),
                    it.clientHost(),
                    it.clientPort(),
                    it.connectedAt(),
                    it.transactionAt(),
                    it.queryAt(),
                    it.changedAt(),
                    queued.contains(it.pid()) ? "advisory" : waitEvent(it),
                    it.state(),
                    it.query(),
                    it.gateway(),
                    it.write() == 0 ? null : it.write()));
  }

  private @Nullable String waitEvent(Activity.Report session) {
    if (awaited(session).findAny().isPresent()) {
      return "relation";
    }
    return session.waitsForTurn() ? "ReportTurn" : null;
  }

  /** The tables that a session wants, and that other writes hold. */
  private Stream<Table> awaited(Activity.Report session) {
    return session.awaited().stream()
        .flatMap(id -> Stream.ofNullable(state.tables().get(id)))
        .filter(it -> it.lockedBy() != 0 && it.lockedBy() != session.write());
  }

  Stream<List<@Nullable Object>> locks() {
    Stream<List<@Nullable Object>> held =
        state.writes().values().stream()
            .filter(rights::sees)
            .flatMap(
                write ->
                    write.tables().stream()
                        .map(table -> onTable(table, pidsOfWrites.get(write.id()), true)));
    Stream<List<@Nullable Object>> wanted =
        sessions.values().stream()
            .flatMap(
                session ->
                    awaited(session)
                        .filter(rights::sees)
                        .map(table -> onTable(table.id(), session.pid(), false)));
    return Stream.concat(
        Stream.concat(held, wanted),
        state.sessions().locks().values().stream().map(ActivityRows::row));
  }

  private static List<@Nullable Object> onTable(int table, @Nullable Integer pid, boolean granted) {
    return Cells.row(
        "relation",
        CatalogObjects.tableOid(table),
        null,
        null,
        null,
        pid,
        "ExclusiveLock",
        granted);
  }

  private static List<@Nullable Object> row(AdvisoryLock lock) {
    long key = lock.key().value();
    return Cells.row(
        "advisory",
        null,
        key >>> 32,
        Integer.toUnsignedLong((int) key),
        lock.key().pair() ? 2 : 1,
        lock.pid(),
        lock.shared() ? "ShareLock" : "ExclusiveLock",
        lock.granted());
  }

  /** The sessions that one is waiting for. */
  Set<Integer> blockers(int pid) {
    Set<Integer> pids = new TreeSet<>(state.sessions().blockers(pid));
    Stream.ofNullable(sessions.get(pid))
        .flatMap(this::awaited)
        .flatMap(table -> Stream.ofNullable(pidsOfWrites.get(table.lockedBy())))
        .forEach(pids::add);
    return pids;
  }
}
