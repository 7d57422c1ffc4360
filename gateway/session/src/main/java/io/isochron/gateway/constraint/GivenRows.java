package io.isochron.gateway.constraint;

import static java.util.Objects.requireNonNull;

import io.isochron.core.batch.Vector;
import io.isochron.executor.rows.RowCursor;
import io.isochron.gateway.read.OwnChanges;
import io.isochron.gateway.read.Parameters;
import io.isochron.gateway.read.Run;
import io.isochron.gateway.read.Snapshot;
import io.isochron.gateway.session.SessionState;
import java.util.Map;
import java.util.function.Supplier;

/** A run of a plan whose system views are rows at hand. */
class GivenRows extends Run {
  private final Map<String, Supplier<RowCursor>> views;

  GivenRows(SessionState session, Parameters parameters, Map<String, Supplier<RowCursor>> views) {
    super(
        session,
        session.settings(),
        new Snapshot(session, parameters),
        parameters,
        OwnChanges.none(session));
    this.views = views;
  }

  @Override
  public RowCursor systemView(String name, Map<Integer, Vector> wanted) {
    return requireNonNull(views.get(name)).get();
  }
}
