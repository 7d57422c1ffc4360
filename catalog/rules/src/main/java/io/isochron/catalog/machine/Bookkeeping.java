package io.isochron.catalog.machine;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;

/**
 * The requests after which every table reads as it did before, so that a read need not know whether
 * they have committed. Any that is not listed here may change a read.
 */
public final class Bookkeeping {
  private Bookkeeping() {}

  /** Whether that holds from a state on. A rollback of format 2 takes definitions back. */
  public static boolean changesNoReadAfter(CatalogState state) {
    return state.writes().values().stream().allMatch(write -> write.undo().inverses().isEmpty());
  }

  public static boolean includes(Request request) {
    return switch (request) {
      case Request.Barrier _, Request.Padding _, Request.ReadClocks _, Request.Start _ -> true;
      case Result result -> result.keepsReads();
      case Request.Submit submit -> includes(submit.command());
      default -> false;
    };
  }

  private static boolean includes(Command command) {
    return switch (command) {
      case Command.Decided decided -> includes(decided.command());
      case Command.IfUnchanged it -> includes(it.commit());
      case Command.Tick _,
          Command.Mark _,
          Command.Place _,
          Command.NoteArrears _,
          Command.Release _,
          Command.ReleaseAll _,
          Command.Open _,
          Command.OpenLate _,
          Command.HoldLabel _,
          Command.HoldTables _,
          Command.Extend _,
          Command.SetBasis _,
          Command.Describe _,
          Command.Rewind _,
          Command.OpenStream _,
          Command.OpenPart _,
          Command.CloseStream _,
          Command.TakeOver _,
          Command.Abandon _,
          Command.Abort _,
          Command.Define _,
          Command.RewindBranch _,
          Command.TakeNumbers _,
          Command.SetCounter _,
          Command.TakeAdvisoryLock _,
          Command.ReleaseAdvisoryLocks _,
          Command.ChangeConsumer _ ->
          true;
      default -> false;
    };
  }
}
