package io.isochron.catalog.raft;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;

/** Visits every state that a model can reach, and remembers each by 64 bits, as TLC does. */
final class ModelChecker<S extends ModelChecker.State<S>> {
  interface State<S> {
    void forEachStep(BiConsumer<String, S> next);

    long fingerprint();

    /** The promise that is broken here, or null. */
    String broken();
  }

  /** The steps to a broken promise, which comes last; empty if there is none. */
  record Result(long states, List<String> counterexample) {}

  private final List<String> script;
  private final Deque<String> path = new ArrayDeque<>();
  private long[] seen = new long[1 << 16];
  private int states;

  private ModelChecker(List<String> script) {
    this.script = script;
  }

  static <S extends State<S>> Result check(S start) {
    return check(start, List.of());
  }

  /** Takes only steps of these names in this order, to reach faults too deep to search for. */
  static <S extends State<S>> Result check(S start, List<String> script) {
    ModelChecker<S> checker = new ModelChecker<>(script);
    checker.breaks(start, 0);
    return new Result(checker.states, new ArrayList<>(checker.path));
  }

  static long mix(long hash, long value) {
    long mixed = (hash * 0x9E3779B97F4A7C15L + value) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ mixed >>> 31) * 0x94D049BB133111EBL;
    return mixed ^ mixed >>> 29;
  }

  private boolean breaks(S state, int depth) {
    if (state.broken() != null) {
      path.add(state.broken());
    } else if (isNew(mix(state.fingerprint(), script.isEmpty() ? 0 : depth) | 1)) {
      state.forEachStep(
          (step, next) -> {
            boolean isWanted =
                script.isEmpty() || depth < script.size() && script.get(depth).equals(step);
            if (isWanted && path.isEmpty() && breaks(next, depth + 1)) {
              path.addFirst(step + " -> " + next);
            }
          });
    }
    return !path.isEmpty();
  }

  private boolean isNew(long fingerprint) {
    if (states > seen.length / 4 * 3) {
      long[] larger = new long[2 * seen.length];
      for (long old : seen) {
        larger[slot(larger, old)] = old;
      }
      seen = larger;
    }
    int slot = slot(seen, fingerprint);
    if (seen[slot] != 0) {
      return false;
    }
    seen[slot] = fingerprint;
    states++;
    return true;
  }

  private static int slot(long[] table, long fingerprint) {
    int slot = (int) (fingerprint >>> 32) & table.length - 1;
    while (table[slot] != 0 && table[slot] != fingerprint) {
      slot = slot + 1 & table.length - 1;
    }
    return slot;
  }
}
