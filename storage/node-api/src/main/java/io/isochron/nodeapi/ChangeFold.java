package io.isochron.nodeapi;

import io.isochron.catalog.state.Patch;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeySort;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the changes of a write's chunks come to, made one after another. A change that named only
 * some columns takes the others from the change before it, or the defaults after a delete.
 */
public final class ChangeFold {
  /** What a statement gives a new row in the columns that it leaves out. */
  public interface Defaults {
    Vector defaults(int column, int rows);
  }

  /**
   * Two changes to a key, of which one directly follows the other, by the places of their chunks.
   */
  public record Repeat(byte[] key, int earlier, int later, boolean followsDelete) {}

  private final List<@Nullable Patch> patches;
  private final int[] ids;

  private final IntFunction<? extends Defaults> defaultsOfChunk;

  /** Every change. */
  private final Batch all;

  private final LongVector ops;

  // For each change, its chunk, and the change to its key before it or -1.
  private final int[] chunkOf;
  private final int[] previous;

  /** The last change to each key, in key order. */
  private int[] last;

  /**
   * Takes the changes to some keys, chunk by chunk in the order in which they take effect.
   *
   * @param patches for each chunk, that of its stream
   * @param wanted a batch of the value columns that are wanted, whatever its rows
   */
  public ChangeFold(
      List<Batch> changes,
      List<@Nullable Patch> patches,
      Batch wanted,
      IntFunction<? extends Defaults> defaultsOfChunk) {
    this.patches = patches;
    this.defaultsOfChunk = defaultsOfChunk;
    ids = ColumnIds.union(wanted.ids(), ColumnIds.KEY, ColumnIds.OP);
    chunkOf =
        IntStream.range(0, changes.size())
            .flatMap(i -> IntStream.range(0, changes.get(i).rows()).map(_ -> i))
            .toArray();
    all = Batch.concat(Stream.concat(changes.stream(), Stream.of(wanted)).toList());
    ops = all.longs(ColumnIds.OP);
    BytesVector keys = all.keys();
    int[] order = IntStream.range(0, chunkOf.length).toArray();
    KeySort.sort(keys, order, 0, order.length);
    previous = new int[order.length];
    for (int i = 0; i < order.length; i++) {
      previous[order[i]] =
          i > 0 && keys.compare(order[i], keys, order[i - 1]) == 0 ? order[i - 1] : -1;
    }
    last = Arrays.copyOf(order, KeySort.keepLast(keys, order, 0, order.length));
  }

  /** Each key, ascending. */
  public BytesVector keys() {
    return (BytesVector) all.keys().select(last, last.length);
  }

  /**
   * Forgets the conditional upserts that would lower a column, and returns how many.
   *
   * @param committed the column for each of its {@link #keys}; NULL where there is no row
   */
  public int leaveOutLate(int column, Vector committed, NewerBy.Order order) {
    NewerBy row = new NewerBy(order);
    Vector values = all.column(column);
    boolean[] keeps = chunksThatKeep(column);
    int[] chain = new int[chunkOf.length];
    int leftOut = 0;
    int keysLeft = 0;
    for (int key = 0; key < last.length; key++) {
      int length = 0;
      for (int change = last[key]; change >= 0; change = previous[change]) {
        chain[length++] = change;
      }
      row.set(committed, key);
      int kept = -1;
      while (length > 0) {
        int change = chain[--length];
        Patch patch = patches.get(chunkOf[change]);
        if (isDelete(change)) {
          row.clear();
        } else if (keeps[chunkOf[change]] && kept >= 0) {
          if (isDelete(kept)) {
            row.set(defaultsOfChunk.apply(chunkOf[change]).defaults(column, 1), 0);
          }
        } else if (patch == null || !patch.isConditional()) {
          row.set(values, change);
        } else if (!row.offer(values, change)) {
          leftOut++;
          continue;
        }
        previous[change] = kept;
        kept = change;
      }
      if (kept >= 0) {
        last[keysLeft++] = kept;
      }
    }
    last = Arrays.copyOf(last, keysLeft);
    return leftOut;
  }

  /** One change for each key, in key order. */
  public Batch all() {
    return rows(last);
  }

  /** The same for the keys whose last change is an upsert of only some columns. */
  public Batch patched() {
    return rows(lastPatches().toArray());
  }

  /** Those of these keys whose last change has a NULL as it stands, before any folding. */
  public List<byte[]> patchedWithNulls() {
    List<Vector> columns =
        IntStream.of(ids).mapToObj(all::column).filter(Vector::mayHaveNulls).toList();
    return lastPatches()
        .filter(row -> columns.stream().anyMatch(column -> column.isNull(row)))
        .mapToObj(all.keys()::get)
        .toList();
  }

  private IntStream lastPatches() {
    return IntStream.of(last)
        .filter(row -> ops.get(row) == ColumnIds.UPSERT && patches.get(chunkOf[row]) != null);
  }

  /** In key order. */
  public List<Repeat> repeats() {
    List<Repeat> repeats = new ArrayList<>();
    for (int end : last) {
      for (int row = end; previous[row] >= 0; row = previous[row]) {
        repeats.add(
            new Repeat(
                all.keys().get(row),
                chunkOf[previous[row]],
                chunkOf[row],
                isDelete(previous[row])));
      }
    }
    return repeats;
  }

  private boolean isDelete(int change) {
    return ops.get(change) == ColumnIds.DELETE;
  }

  private Batch rows(int[] changes) {
    return new Batch(
        changes.length,
        ids,
        IntStream.of(ids).mapToObj(id -> values(id, changes)).toArray(Vector[]::new));
  }

  private Vector values(int column, int[] changes) {
    boolean[] keeps = chunksThatKeep(column);
    int[] sources = changes.clone();
    Map<Defaults, List<Integer>> anew = new LinkedHashMap<>();
    for (int i = 0; i < sources.length; i++) {
      // A key's first change was filled from the committed row, and so stands as it is.
      while (!isDelete(sources[i]) && keeps[chunkOf[sources[i]]] && previous[sources[i]] >= 0) {
        if (isDelete(previous[sources[i]])) {
          anew.computeIfAbsent(defaultsOfChunk.apply(chunkOf[sources[i]]), _ -> new ArrayList<>())
              .add(i);
        }
        sources[i] = previous[sources[i]];
      }
    }
    Vector values = all.column(column).select(sources, sources.length);
    if (anew.isEmpty()) {
      return values;
    }
    int[] chosen = IntStream.range(0, sources.length).toArray();
    List<Batch> choices = new ArrayList<>(List.of(only(column, values)));
    int next = chosen.length;
    for (Map.Entry<Defaults, List<Integer>> rows : anew.entrySet()) {
      choices.add(only(column, rows.getKey().defaults(column, rows.getValue().size())));
      for (int row : rows.getValue()) {
        chosen[row] = next++;
      }
    }
    return Batch.concat(choices).column(column).select(chosen, chosen.length);
  }

  private static Batch only(int column, Vector values) {
    return new Batch(values.size(), new int[] {column}, new Vector[] {values});
  }

  private boolean[] chunksThatKeep(int column) {
    boolean[] keeps = new boolean[patches.size()];
    for (int i = 0; i < keeps.length; i++) {
      Patch patch = patches.get(i);
      keeps[i] = patch != null && Collections.binarySearch(patch.kept(), column) >= 0;
    }
    return keeps;
  }
}
