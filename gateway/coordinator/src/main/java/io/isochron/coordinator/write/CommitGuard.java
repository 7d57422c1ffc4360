package io.isochron.coordinator.write;

import io.isochron.catalog.Command;

/**
 * A condition under which a write commits, for a statement that read tables without their locks.
 */
public interface CommitGuard {
  CommitGuard NONE = commit -> commit;

  /** The commit, inside a command that gives {@code TABLE_BUSY} unless the condition holds. */
  Command wrap(Command commit);

  /** After such a refusal, whether the commit is worth wrapping and sending again. May block. */
  default boolean renew() {
    return false;
  }
}
