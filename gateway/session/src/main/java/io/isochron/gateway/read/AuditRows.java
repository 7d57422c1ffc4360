package io.isochron.gateway.read;

import io.isochron.catalog.state.Actor;
import io.isochron.catalog.state.AuditEvent;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.EventRecord;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Rights;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Table;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one user sees of {@code sys.deltas} and {@code sys.events}. */
record AuditRows(CatalogState state, Rights rights) {
  /** Of a delta that also changed tables that the user does not see, only a part is shown. */
  Stream<List<@Nullable Object>> of(DeltaRecord delta) {
    boolean whole = rights.sees(delta);
    List<String> tables = whole ? delta.tables() : rights.seenTables(delta);
    boolean labelled = whole || rights.seesLabel(delta);
    if (!labelled && tables.isEmpty()) {
      return Stream.empty();
    }
    boolean audits =
        rights.controls(delta.user(), delta.committedAt())
            || tables.stream()
                .flatMap(name -> state.tableAround(name, delta.delta()).stream())
                .anyMatch(this::audits);
    return Stream.of(
        Cells.row(
            delta.delta(),
            delta.committedAt(),
            labelled ? delta.label() : null,
            delta.user(),
            String.join(",", tables),
            whole ? delta.rowCount() : null,
            labelled ? delta.fingerprint() : null,
            delta.write(),
            delta.kind(),
            Actor.listed(delta.actors(), Actor::login),
            audits ? Actor.listed(delta.actors(), Actor::address) : null,
            audits ? Actor.listed(delta.actors(), Actor::application) : null,
            whole ? delta.leftOut() : null));
  }

  /** An auditor is not told the names of the other tables of an event. */
  Stream<List<@Nullable Object>> of(EventRecord event) {
    if (rights.sees(event)) {
      return Stream.of(row(event, event.action()));
    }
    List<Table> tables = tablesOf(event);
    if (tables.stream().noneMatch(this::audits)) {
      return Stream.empty();
    }
    List<String> seen =
        tables.stream()
            .filter(rights::sees)
            .map(it -> LogicalTable.of(state, it).nameAt(event.latestDelta()))
            .toList();
    return Stream.of(row(event, event.action().naming(seen)));
  }

  /**
   * Names have to do for an event of before format 5, and for a generation that was rebuilt by the
   * transaction that made it.
   */
  private List<Table> tablesOf(EventRecord event) {
    AuditEvent action = event.action();
    List<Table> known =
        action.tables().stream()
            .flatMap(id -> Optional.ofNullable(state.tables().get(id)).stream())
            .toList();
    return !action.tables().isEmpty() && known.size() == action.tables().size()
        ? known
        : Stream.concat(
                known.stream(),
                action.tableNames().stream()
                    .flatMap(name -> state.tableAround(name, event.latestDelta()).stream()))
            .map(it -> LogicalTable.of(state, it).latest())
            .distinct()
            .toList();
  }

  private boolean audits(Table table) {
    return rights.has(Right.AUDIT, Securable.table(table.id()));
  }

  private static List<@Nullable Object> row(EventRecord event, AuditEvent action) {
    return Cells.row(
        event.happenedAt(),
        event.latestDelta(),
        event.user(),
        action.kind(),
        action.object(),
        action.detail(),
        event.number(),
        Actor.listed(event.actors(), Actor::login),
        Actor.listed(event.actors(), Actor::address),
        Actor.listed(event.actors(), Actor::application));
  }
}
