package io.isochron.gateway.read;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Rights;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.TagSeal;
import io.isochron.coordinator.receipts.Effort;
import io.isochron.coordinator.receipts.LiveCopies;
import io.isochron.coordinator.receipts.TagSealer;
import io.isochron.coordinator.receipts.Verifier;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.gateway.session.CatalogView;
import io.isochron.gateway.session.SessionState;
import io.isochron.gateway.settings.Settings;
import io.isochron.pgwire.Result;
import io.isochron.pgwire.ResultColumn;
import io.isochron.sql.statement.Statement;
import java.util.List;
import java.util.stream.Stream;

/** Sealing a tag, and VERIFY TAG. They block, and read every version that the receipt covers. */
public final class Receipts {
  public static final List<ResultColumn> COLUMNS =
      List.of(
          new ResultColumn("table_name", DataType.TEXT),
          new ResultColumn("from_delta", DataType.BIGINT),
          new ResultColumn("delta", DataType.BIGINT),
          new ResultColumn("versions", DataType.BIGINT));

  private Receipts() {}

  public static Effort effort(SessionState session) {
    return new Effort(session.cluster().scheduler(), session.cancellation()::check);
  }

  public static LiveCopies copies(SessionState session) {
    Settings settings = session.settings();
    return session
        .cluster()
        .reads()
        .copies(settings.readOptions(), session.memory(), session.cancellation()::check);
  }

  /** Of some committed generations, which hold the delta. */
  public static TagSeal seal(
      SessionState session, CatalogState state, long delta, List<Table> tables) {
    Stream<Table> all =
        tables.stream().flatMap(it -> LogicalTable.of(state, it).generations().stream());
    try (var _ = session.cluster().reads().holdHistory(all)) {
      return new TagSealer(state, delta, copies(session).witnessed(), effort(session)).seal(tables);
    }
  }

  public static Result verify(SessionState session, Statement.VerifyTag statement) {
    String receipt = Verifier.normalized(statement.digest());
    CatalogState state = session.fresh();
    if (!state.tags().containsKey(statement.name())
        && session.catalogView().state().tags().containsKey(statement.name())) {
      throw CatalogView.uncommitted(
          "tag \"%s\" is of this transaction".formatted(statement.name()));
    }
    Rights rights = session.rights(state);
    for (int id : state.tag(statement.name()).tables()) {
      if (!rights.has(Right.SELECT, Securable.table(id))) {
        rights.require(Right.AUDIT, Securable.table(id));
      }
    }
    Verifier verifier = new Verifier(state, statement.name(), receipt, effort(session));
    LiveCopies copies = copies(session);
    List<Verifier.Verified> tables;
    try (var _ = session.cluster().reads().holdHistory(verifier.generations())) {
      tables = verifier.verify(statement.fromDelta(), copies::each);
    }
    if (!copies.missed().isEmpty()) {
      session.warn(
          SqlState.UNAVAILABLE.error(
              "the copies on %s were not verified, since those nodes are down; others were read in their place"
                  .formatted(String.join(", ", copies.missed()))));
    }
    return Cells.result(
        COLUMNS,
        tables.stream()
            .map(it -> Cells.row(it.table(), it.since(), it.delta(), it.versions()))
            .toList());
  }
}
