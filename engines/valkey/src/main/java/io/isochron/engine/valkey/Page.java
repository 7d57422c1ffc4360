package io.isochron.engine.valkey;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.RowCodec;
import io.isochron.engine.Scan;
import io.isochron.engine.server.Mark;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Some members in order, each with the delta of its key's next one.
 *
 * @param next the place at which the following page begins; null after the last page
 */
record Page(Mark mark, List<Life> lives, byte @Nullable [] next) {
  /** A change, and the delta that replaces it or {@code CURRENT}. */
  record Life(Members.Change change, long until) {}

  static Page read(Script script, byte[] from) {
    Script.Reply reply = script.page(from);
    List<Members.Change> changes = reply.members().stream().map(Members::parse).toList();
    long bytes = reply.members().stream().mapToLong(member -> member.length).sum();
    // The last member of a full page has to be seen with its successor, so it begins the next.
    boolean full =
        changes.size() > 1 && (changes.size() == Script.MOST_MEMBERS || bytes >= Batch.BYTES);
    List<Life> lives = new ArrayList<>();
    for (int i = 0; i < changes.size() - (full ? 1 : 0); i++) {
      boolean replaced = i + 1 < changes.size() && changes.get(i).sharesKeyWith(changes.get(i + 1));
      lives.add(
          new Life(changes.get(i), replaced ? changes.get(i + 1).delta() : ColumnIds.CURRENT));
    }
    return new Page(reply.mark(), lives, full ? changes.getLast().member() : null);
  }

  /** Whether it has come to the end of a range, so that later pages have nothing in it. */
  boolean passes(KeyRange keys) {
    return next == null
        || keys.to() != null && Arrays.compareUnsigned(Members.parse(next).key(), keys.to()) >= 0;
  }

  List<byte[]> members(Predicate<Life> test) {
    return lives.stream().filter(test).map(life -> life.change.member()).toList();
  }

  /** The versions that a scan wants, with their keys and deltas. */
  Batch versions(Scan scan) {
    List<Life> wanted =
        lives.stream()
            .filter(life -> life.change.begins() && scan.wants(life.change.delta(), life.until))
            .toList();
    int[] ids = Scan.history(0, 0, scan.columns()).columns();
    Batch batch = new Batch(wanted.size(), ids, Batch.newVectors(ids, wanted.size()));
    for (Life life : wanted) {
      batch.keys().append(life.change.key());
      batch.longs(ColumnIds.SYS_FROM).append(life.change.delta());
      batch.longs(ColumnIds.SYS_TO).append(life.until);
      RowCodec.decode(life.change.values(), ids, batch.vectors());
    }
    return batch;
  }
}
