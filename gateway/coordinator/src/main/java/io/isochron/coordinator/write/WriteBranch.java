package io.isochron.coordinator.write;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Branch;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.time.Duration;
import java.util.List;

/**
 * The definitions of an open write, as its own connection changes them. The catalog keeps them, in
 * the write's {@link Branch}. One thread at a time.
 */
public final class WriteBranch {
  private final Writes writes;
  private final long write;
  private final Duration maxWait;

  /** As the last command that was answered left it. */
  private Branch known = Branch.EMPTY;

  private long step;

  /** Whether a command that got no answer may yet change it. */
  private boolean inDoubt;

  WriteBranch(Writes writes, long write, Duration maxWait) {
    this.writes = writes;
    this.write = write;
    this.maxWait = maxWait;
  }

  public boolean hasDefinitions() {
    return known.hasDefinitions();
  }

  boolean makesDelta() {
    return known.edits().makeDelta();
  }

  /** Runs one statement's definitions, as a {@link Command.Define}. Blocks. */
  public void define(List<Command.As> parts, List<String> absent) {
    send(new Command.Define(write, ++step, parts, absent));
  }

  /** What puts the branch back as it is now, any number of times. Only running that blocks. */
  Runnable savepoint() {
    Branch.Mark mark = known.mark();
    return () -> {
      if (inDoubt
          || known.locks().size() != mark.locks()
          || known.events().size() != mark.events()) {
        send(new Command.RewindBranch(write, ++step, mark));
      }
    };
  }

  private void send(Command command) {
    try {
      writes.leases().submitUnsaved(command, maxWait);
    } catch (IsochronException e) {
      inDoubt |= e.state() == SqlState.UNAVAILABLE;
      throw e;
    }
    inDoubt = false;
    known = Write.requireOpen(writes.peers().catalog().state(), write).definitions();
  }
}
