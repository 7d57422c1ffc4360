package io.isochron.catalog.machine;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Actor;
import io.isochron.catalog.state.AuditEvent;
import io.isochron.catalog.state.Login;
import io.isochron.catalog.state.OpenWrite;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps track of the connections behind writes, and of those that were turned away. */
final class Actors {
  private Actors() {}

  static void open(Draft draft, long write, @Nullable Actor actor) {
    if (actor != null) {
      draft.put(draft.write(write).withActors(List.of(actor)));
    }
  }

  /**
   * A write that began before version 5 names nobody, since a helper would else pass for its only
   * author. A gateway that has yet to hear of that version tells only of a login under a role.
   */
  static void join(Draft draft, long id, @Nullable Actor actor, @Nullable Login login) {
    OpenWrite write = draft.write(id);
    if (!write.actors().isEmpty()) {
      Actor joined =
          actor != null
              ? actor
              : new Actor(login == null ? write.user() : login.name(), null, null);
      draft.put(write.withActors(joined.after(write.actors())));
    }
  }

  /** The rest of the entry is the doing of one connection, if any is named. */
  static void run(Draft draft, @Nullable Actor actor) {
    draft.recorder.actFor(actor == null ? List.of() : List.of(actor));
  }

  static void noteFailures(Draft draft, List<Command.FailedLogin> all) {
    for (Command.FailedLogin failed : all) {
      run(draft, failed.actor());
      draft.recorder.add(
          null, AuditEvent.of("login_failed", failed.actor().login(), failed.detail()));
    }
  }
}
