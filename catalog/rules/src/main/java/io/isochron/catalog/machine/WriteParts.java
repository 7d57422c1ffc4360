package io.isochron.catalog.machine;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.Manifest;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.catalog.state.PartStreams;
import io.isochron.catalog.state.Staged;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Lets a shared write outlive its gateways. Of the tries at a numbered part, the first to finish
 * counts and discards the others, and another gateway may take the write over.
 */
final class WriteParts {
  /** Every shard of the write lists each discarded try. */
  private static final int MOST_DISCARDED = 1000;

  private WriteParts() {}

  static void open(Draft draft, Boot sender, Command.OpenPart open) {
    OpenWrite write = Writes.joinable(draft, open.stream().write(), open.stream().user());
    int part = open.part();
    if (part < 0 || part >= PartStreams.MOST_PARTS) {
      throw SqlState.INVALID_PARAMETER.error(
          "write_part must be from 0 to " + (PartStreams.MOST_PARTS - 1));
    }
    if (write.parts().containsKey(part)) {
      throw finished(write, part);
    }
    Writes.openStream(draft, sender, open.stream(), PartStreams.id(write.id(), part, draft.index));
  }

  /** Why a try that is no longer its gateway's cannot finish. */
  static IsochronException overtaken(OpenWrite write, long stream) {
    int part = PartStreams.partOf(stream);
    return write.parts().containsKey(part)
        ? finished(write, part)
        : SqlState.UNAVAILABLE.error(
            "this gateway was out of reach, so part %d of write %d must be sent again"
                .formatted(part, write.id()));
  }

  private static IsochronException finished(OpenWrite write, int part) {
    return SqlState.UNIQUE_VIOLATION
        .error("write %d already has its part %d".formatted(write.id(), part))
        .with(IsochronException.Field.CONSTRAINT, "write_part");
  }

  /** A try has just closed. The nodes may have chunks of the others, for any shard. */
  static void finish(Draft draft, OpenWrite write, long stream) {
    int part = PartStreams.partOf(stream);
    List<Long> others =
        write.streams().keySet().stream()
            .filter(id -> PartStreams.isPart(id) && PartStreams.partOf(id) == part)
            .sorted()
            .toList();

    List<Staged> discards = new ArrayList<>();
    if (!others.isEmpty()) {
      Manifest discarding =
          Manifest.discarding(others.stream().map(id -> new Manifest.StreamRange(id, id)).toList());
      Set<Integer> tables = new TreeSet<>(write.tables());
      tables.addAll(write.newTables());
      for (int table : tables) {
        for (int shard = 0; shard < write.shardCount(table, draft.tables); shard++) {
          discards.add(new Staged(table, shard, discarding));
        }
      }
    }
    List<Staged> staged = others.isEmpty() ? write.staged() : Writes.sum(write.staged(), discards);
    if (!others.isEmpty()
        && staged.stream().anyMatch(it -> it.manifest().discarded().size() > MOST_DISCARDED)) {
      throw SqlState.LIMIT_EXCEEDED.error(
          "the parts of a write may be sent again at most %d times in all"
              .formatted(MOST_DISCARDED));
    }

    draft.put(
        write
            .withStreams(Draft.persistent(write.streams()).minusAll(others), staged)
            .withParts(Draft.persistent(write.parts()).plus(part, stream)));
  }

  static void abandon(Draft draft, Boot sender, Command.Abandon abandon) {
    OpenWrite write = draft.write(abandon.write());
    if (abandon.id() == write.id() && write.gateway().equals(sender)) {
      Writes.end(draft, write);
    } else if (sender.equals(write.streams().get(abandon.id()))) {
      lose(draft, write, List.of(abandon.id()));
    }
  }

  static void loseStreamsOf(Draft draft, OpenWrite write, Boot gateway) {
    lose(
        draft,
        write,
        write.streams().keySet().stream()
            .filter(id -> gateway.equals(write.streams().get(id)))
            .toList());
  }

  /** Only a part can be sent again, so the loss of any other stream ends the write. */
  private static void lose(Draft draft, OpenWrite write, List<Long> lost) {
    if (!lost.stream().allMatch(PartStreams::isPart)) {
      Writes.end(draft, write);
      return;
    }

    Map<Long, Boot> streams = write.streams();
    for (long stream : lost) {
      streams = Draft.persistent(streams).plus(stream, PartStreams.ABANDONED);
    }
    draft.put(write.withStreams(streams, write.staged()));
  }

  static void extend(Draft draft, Boot sender, Command.Extend extend) {
    draft.write(extend.write()).requireOwner(sender);
    Writes.extend(draft, extend);
  }

  static void openStream(Draft draft, Boot sender, Command.OpenStream open) {
    if (open.ofOwner()) {
      draft.write(open.write()).requireOwner(sender);
    }
    Writes.openStream(draft, sender, open);
  }

  static void setBasis(Draft draft, Boot sender, Command.SetBasis set) {
    OpenWrite write = draft.write(set.write());
    write.requireOwner(sender);
    draft.put(write.withBasis(set.basis()));
  }

  static void takeOver(Draft draft, Boot sender, Command.TakeOver takeOver) {
    OpenWrite write = Writes.joinable(draft, takeOver.write(), takeOver.user());
    if (write.gateway().equals(sender)) {
      // The catalog tells owners apart by their gateways alone.
      throw SqlState.TABLE_BUSY.error(
          "write %d belongs to another connection of %s; resume it on another gateway"
              .formatted(write.id(), sender.node()));
    }
    if (write.branch() != null) {
      throw SqlState.NOT_SUPPORTED.error(
          "write %d has definitions, which only its own connection can commit"
              .formatted(write.id()));
    }

    Writes.showAlive(draft, sender);
    draft.put(write.withGateway(sender));
    Writes.admit(draft, write.id(), takeOver.login());
    Actors.join(draft, write.id(), takeOver.actor(), takeOver.login());
  }
}
