package io.isochron.gateway.read;

import io.isochron.core.error.IsochronException;
import io.isochron.sql.Tables.Reference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Prepares a statement whose deltas are parameters. It may be meant for columns or tables that are
 * gone, so each such reference is tried with everything that its name has meant, until all fit.
 */
final class Guesses {
  private static final int MAX_ATTEMPTS = 2000;

  /** The classes of SQLSTATE that other columns may cure: names, types, rights and literals. */
  private static final Set<String> MISFITS = Set.of("42", "22", "0A");

  /** For each reference in the order of its first use: which meaning to take, and of how many. */
  private final List<Integer> choices = new ArrayList<>();

  private final List<Integer> counts = new ArrayList<>();
  private final Map<Reference, Snapshot.Span> made = new HashMap<>();

  /** What the first attempt that fits gives. If none does, it throws the first one's error. */
  <T> T firstThatFits(Supplier<T> planning) {
    IsochronException first = null;
    for (int attempt = 1; ; attempt++) {
      counts.clear();
      made.clear();
      try {
        return planning.get();
      } catch (IsochronException e) {
        if (!MISFITS.contains(e.state().code().substring(0, 2))) {
          throw e;
        }
        first = first == null ? e : first;
        if (attempt == MAX_ATTEMPTS || !advance()) {
          throw first;
        }
      }
    }
  }

  /** This attempt's guess. */
  Snapshot.Span of(Reference reference, List<Snapshot.Span> meanings) {
    return made.computeIfAbsent(
        reference,
        _ -> {
          if (choices.size() == counts.size()) {
            choices.add(0);
          }
          counts.add(meanings.size());
          return meanings.get(Math.min(choices.get(counts.size() - 1), meanings.size() - 1));
        });
  }

  /** Moves on the last choice that the failed attempt made and that has more to offer. */
  private boolean advance() {
    for (int i = counts.size() - 1; i >= 0; i--) {
      choices.subList(i + 1, choices.size()).clear();
      if (choices.get(i) + 1 < counts.get(i)) {
        choices.set(i, choices.get(i) + 1);
        return true;
      }
    }
    return false;
  }
}
