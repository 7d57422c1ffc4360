package io.isochron.catalog.machine;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.Manifest;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.Shards;
import io.isochron.core.error.SqlState;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Commits that carry their rows, which the log itself keeps safe, and so need no seals. */
final class SmallCommits {
  private SmallCommits() {}

  static void commit(Draft draft, Boot sender, Command.CommitRows commit) {
    OpenWrite write = Commits.end(draft, sender, commit.write());
    if (write.shared()) {
      throw SqlState.INVALID_PARAMETER.error("a write that others may join must be staged");
    }
    save(draft, write, commit.rows(), commit.fingerprint());
  }

  static void openAndCommit(Draft draft, Boot sender, Command.WriteRows command) {
    Writes.openLate(draft, sender, command.open());
    OpenWrite write = draft.write(draft.index);
    Writes.end(draft, write);
    save(draft, write, command.rows(), command.fingerprint());
  }

  private static void save(
      Draft draft, OpenWrite write, List<Command.Rows> rows, @Nullable String fingerprint) {
    long delta = draft.nextDelta();
    Set<String> changed = new LinkedHashSet<>();
    long changes = 0;
    for (Command.Rows part : rows) {
      Table table = draft.table(part.table());
      if (!write.tables().contains(table.id())
          || part.shard() < 0
          || part.shard() >= Shards.COUNT
          || table.shards().get(part.shard()).lastChange() == delta) {
        throw SqlState.INVALID_PARAMETER.error(
            "a commit may change each shard of the tables that its write holds, once");
      }
      List<Shard> shards = new ArrayList<>(table.shards());
      Shard shard = shards.get(part.shard());
      Manifest manifest = new Manifest(1, part.changes(), part.packed().length, 0);
      shards.set(
          part.shard(),
          shard.plus(
              new Change(
                  delta, shard.lastChange(), write.id(), manifest, List.of(), part.packed())));
      draft.put(table.withShards(List.copyOf(shards)).changedBy(delta));
      changed.add(table.name());
      changes += part.changes();
    }
    if (!rows.isEmpty()) {
      draft.stages = draft.stages.plus(write.id(), rows.size());
    }
    draft.makeDelta(
        write.id(), write.label(), write.user(), List.copyOf(changed), changes, fingerprint);
  }
}
