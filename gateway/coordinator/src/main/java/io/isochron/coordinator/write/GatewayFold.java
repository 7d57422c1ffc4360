package io.isochron.coordinator.write;

import io.isochron.catalog.state.PartStreams;
import io.isochron.catalog.state.Patch;
import io.isochron.core.batch.Batch;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.nodeapi.ChangeFold;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Folds a shard from whichever nodes have its chunks. It reads all the staged keys back, and then
 * the rows of those whose last change does not stand as it is. Thread-safe.
 */
final class GatewayFold {
  private final long write;
  private final FoldRules rules;
  private final int[] required;
  private final StagedChanges staged;

  /** The same changes, as they are to be read for a key that a part has changed first. */
  private final StagedChanges afterParts;

  private final Function<byte[], IsochronException> duplicate;

  /** The function makes the error for a generated key that another change has met. */
  GatewayFold(
      long write,
      FoldRules rules,
      StagedChanges staged,
      Function<byte[], IsochronException> duplicate) {
    this.write = write;
    this.rules = rules;
    this.staged = staged;
    this.duplicate = duplicate;
    required = rules.required();
    afterParts = staged.withPatches(rules.filled());
  }

  /** Gives the final rows that differ from those staged, or that lack a NOT NULL value. */
  void fold(int shard, Consumer<Batch> sink) {
    staged.forEachPage(
        shard,
        required,
        (order, fold) -> {
          List<ChangeFold.Repeat> repeats = fold.repeats();
          Set<byte[]> merged = followingParts(order, repeats);
          Set<byte[]> others = newKeys();
          others.addAll(fold.patchedWithNulls());
          for (ChangeFold.Repeat repeat : repeats) {
            requireAllowed(order.get(repeat.earlier()), order.get(repeat.later()), repeat);
            if (rules.patches().containsKey(order.get(repeat.later()))) {
              others.add(repeat.key());
            }
          }
          others.removeAll(merged);
          staged.patched(shard, List.copyOf(others)).forEach(sink);
          afterParts.patched(shard, List.copyOf(merged)).forEach(sink);
        });
  }

  private static Set<byte[]> newKeys() {
    return new TreeSet<>(Arrays::compareUnsigned);
  }

  /** The keys in which a filled stream follows a part, unless a statement has deleted them. */
  private Set<byte[]> followingParts(List<Long> order, List<ChangeFold.Repeat> repeats) {
    Set<byte[]> keys = newKeys();
    List<byte[]> deleted = new ArrayList<>();
    for (ChangeFold.Repeat repeat : repeats) {
      boolean followsPart = PartStreams.isPart(order.get(repeat.earlier()));
      if (followsPart && rules.filled().containsKey(order.get(repeat.later()))) {
        keys.add(repeat.key());
      } else if (!followsPart && repeat.followsDelete()) {
        deleted.add(repeat.key());
      }
    }
    deleted.forEach(keys::remove);
    return keys;
  }

  private void requireAllowed(long earlier, long later, ChangeFold.Repeat repeat) {
    if (rules.wasReadAlone()
        && PartStreams.isPart(earlier)
        && !PartStreams.isPart(later)
        && later < 0) {
      throw SqlState.NOT_SUPPORTED.error(
          "a part has changed a row of \"%s\" on which a statement before write_id() relied, and nothing was saved; call write_id() first"
              .formatted(rules.table().name()));
    }
    if (generatesKeys(later) && !repeat.followsDelete()
        || generatesKeys(earlier) && !mayKnowOf(later, earlier)) {
      throw duplicate.apply(repeat.key());
    }
  }

  private boolean generatesKeys(long stream) {
    Patch patch = rules.patches().get(stream);
    return patch != null && patch.generatesKeys();
  }

  /** Whether a stream can mean the rows of another. Parts run side by side, and so do not. */
  private boolean mayKnowOf(long stream, long other) {
    return !PartStreams.isPart(stream) && stream > PartStreams.openedAt(write, other);
  }
}
