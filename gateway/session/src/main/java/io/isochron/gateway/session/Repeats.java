package io.isochron.gateway.session;

import io.isochron.coordinator.write.Writes;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.gateway.settings.Setting;
import io.isochron.gateway.settings.Settings;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A transaction that is repeated under its label must hear that it has committed, even if it fails
 * sooner on what its own first try has changed. One thread at a time.
 */
final class Repeats {
  /** The classes of the SQLSTATEs that say nothing of rows or definitions. */
  private static final Set<String> UNRELATED =
      Set.of("08", "25", "28", "40", "53", "55", "57", "58", "XX");

  private final SessionState session;

  /** A label that the client knows to have committed. It may stay set while the client reads. */
  private @Nullable String spent;

  Repeats(SessionState session) {
    this.session = session;
  }

  /** The client is told that the label which is set, if any, has committed. */
  void noteSpent() {
    spent = session.settings().ifSet(Setting.LABEL);
  }

  /** Whether an error of the open transaction may hide that its label has committed. */
  boolean mayHide(IsochronException error) {
    Settings settings = session.settings();
    Transaction transaction = session.transaction();
    String label = settings.ifSet(Setting.LABEL);
    return label != null
        && !UNRELATED.contains(error.state().code().substring(0, 2))
        && !isAboutLabel(error)
        && settings.write() == null
        && transaction.lacksLabel(label)
        && (transaction.meansToWrite()
            || session.settingScopes().hasChanged(Setting.LABEL)
            || !label.equals(spent));
  }

  /** The error that the label gets, or else such an error itself. Blocks. */
  IsochronException explain(IsochronException error) {
    Settings settings = session.settings();
    Writes writes = session.cluster().writes();
    try {
      writes.letGo(
          writes.holdLabel(session.user(), settings.get(Setting.LABEL), settings.maxWait()));
      return error;
    } catch (IsochronException e) {
      noteTold(e);
      return e.state() == SqlState.NOT_PERMITTED ? error : e;
    }
  }

  void noteTold(IsochronException error) {
    if (isAboutLabel(error)) {
      noteSpent();
    }
  }

  private static boolean isAboutLabel(IsochronException error) {
    return error.state() == SqlState.UNIQUE_VIOLATION
        && "label".equals(error.fields().get(IsochronException.Field.CONSTRAINT));
  }
}
