package io.isochron.coordinator.write;

import io.isochron.catalog.Command;
import io.isochron.catalog.machine.Branches;
import io.isochron.catalog.state.Branch;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.catalog.state.Patch;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.WriteBasis.Filled;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The definitions of an open write, as its own connection changes them. The catalog keeps them, in
 * the write's {@link Branch}. One thread at a time.
 */
public final class WriteBranch {
  private final Writes writes;
  private final long write;
  private final OwnStreams own;
  private final Duration maxWait;

  /** As the last command that was answered left it. */
  private Branch known = Branch.EMPTY;

  private long step;

  /** Whether a command that got no answer may yet change it. */
  private boolean inDoubt;

  WriteBranch(Writes writes, long write, OwnStreams own, Duration maxWait) {
    this.own = own;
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
  public void define(List<Command.As> parts, List<String> absent, List<String> used) {
    CatalogState earlier = writes.peers().catalog().state();
    long entry = send(new Command.Define(write, ++step, parts, absent, used));
    OpenWrite open = Write.requireOpen(writes.peers().catalog().state(), write);
    Map<Long, Patch> patches = open.shared() ? open.patches() : own.patches();
    for (int table :
        Stream.concat(
                patches.values().stream().map(Patch::table),
                own.filled().values().stream().map(Filled::table))
            .distinct()
            .toList()) {
      Table before = Branches.forStaging(earlier, write).tables().get(table);
      Table after = writes.stateOf(write).tables().get(table);
      if (before != null && after != null) {
        own.formerDefaults().note(before, after, own.current(), entry);
      }
    }
  }

  /** What puts the branch back as it is now, any number of times. Only running that blocks. */
  public Runnable savepoint() {
    Branch.Mark mark = known.mark();
    return () -> {
      if (inDoubt
          || known.locks().size() != mark.locks()
          || known.events().size() != mark.events()) {
        send(new Command.RewindBranch(write, ++step, mark));
      }
    };
  }

  /** Returns the index of its entry. */
  private long send(Command command) {
    long entry;
    try {
      entry = writes.leases().submitUnsaved(command, maxWait).index();
    } catch (IsochronException e) {
      inDoubt |= e.state() == SqlState.UNAVAILABLE;
      throw e;
    }
    inDoubt = false;
    known = Write.requireOpen(writes.peers().catalog().state(), write).definitions();
    return entry;
  }
}
