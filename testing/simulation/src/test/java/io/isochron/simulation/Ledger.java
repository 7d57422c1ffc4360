package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.DeltaGaps;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.core.batch.ColumnIds;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What the clients sent and were told, and the check of it against the promises. */
final class Ledger {
  /** One try at a write. With no outcome, it may or may not have committed. */
  static final class Attempt {
    final Map<Integer, List<Rows.Edit>> edits = new TreeMap<>();
    boolean mayHaveCommitted;
    long acknowledged;
  }

  /** Some keys' versions that were valid at any delta from first to last. */
  private record Read(
      String what, int table, long first, long last, List<String> keys, List<Rows.Version> found) {}

  private final Map<String, List<Attempt>> attempts = new TreeMap<>();
  private final List<Read> reads = new ArrayList<>();
  private long newestSeen;
  private DeltaGaps gaps = DeltaGaps.NONE;

  /** What each number had been given to when the catalog was lost. */
  private final Map<Long, DeltaRecord> named = new HashMap<>();

  /** The newest delta that any client has been told of. */
  long newestSeen() {
    return newestSeen;
  }

  void saw(long delta) {
    newestSeen = Math.max(newestSeen, delta);
  }

  int reads() {
    return reads.size();
  }

  /** Begins a try under a label, or a fingerprint. The write's user names the try. */
  String begin(String label, Attempt attempt) {
    List<Attempt> tries = attempts.computeIfAbsent(label, _ -> new ArrayList<>());
    tries.add(attempt);
    return Integer.toString(tries.size() - 1);
  }

  void read(
      String what, int table, long first, long last, List<String> keys, List<Rows.Version> found) {
    reads.add(new Read(what, table, first, last, keys, found));
  }

  /**
   * Checks what has happened so far, and then lets go of what a recovery has hidden. All else,
   * every read at a number that can still be read included, must hold against the final deltas too.
   *
   * @param before the deltas that had committed
   * @param after those of the recovered catalog
   */
  void recovered(List<DeltaRecord> before, List<DeltaRecord> after, DeltaGaps hidden) {
    check(before);
    gaps = hidden;
    before.forEach(delta -> named.putIfAbsent(delta.delta(), delta));
    for (DeltaRecord delta : after) {
      // Nobody has confirmed it, so its client may have been told that it was rolled back.
      if (gaps.hiding(delta.delta()).isPresent() && attempt(delta) != null) {
        attempt(delta).mayHaveCommitted = true;
      }
    }
    attempts.values().stream()
        .flatMap(List::stream)
        .filter(it -> gaps.hiding(it.acknowledged).isPresent())
        .forEach(it -> it.acknowledged = 0);
    reads.removeIf(read -> gaps.hiding(read.last).isPresent());
    requireOneStateForEachNumber(after);
  }

  private void requireOneStateForEachNumber(List<DeltaRecord> deltas) {
    for (DeltaRecord delta : deltas) {
      if (gaps.hiding(delta.delta()).isEmpty()) {
        assertThat(named.getOrDefault(delta.delta(), delta))
            .as("delta %d names two states", delta.delta())
            .isEqualTo(delta);
      }
    }
  }

  private Attempt attempt(DeltaRecord delta) {
    String name = delta.label() != null ? delta.label() : delta.fingerprint();
    return name == null ? null : attempts.get(name).get(Integer.parseInt(delta.user()));
  }

  /** Checks everything against the catalog's list of deltas. */
  void check(List<DeltaRecord> deltas) {
    requireOneStateForEachNumber(deltas);
    Map<Integer, Map<String, List<Rows.Version>>> model = new HashMap<>();
    Map<Attempt, Long> committed = new HashMap<>();
    for (int i = 0; i < deltas.size(); i++) {
      DeltaRecord delta = deltas.get(i);
      assertThat(delta.delta()).as("only recoveries skip numbers").isEqualTo(gaps.numberOf(i + 1));
      assertThat(delta.committedAt())
          .isAfter(i == 0 ? Instant.EPOCH : deltas.get(i - 1).committedAt());
      Attempt attempt = attempt(delta);
      if (attempt != null) {
        assertThat(attempt.mayHaveCommitted)
            .as("%s was refused or rolled back, yet it is a delta", delta)
            .isTrue();
        committed.put(attempt, delta.delta());
        attempt.edits.forEach(
            (table, edits) ->
                apply(model.computeIfAbsent(table, _ -> new HashMap<>()), delta.delta(), edits));
      }
    }
    attempts.forEach(
        (label, tries) -> {
          assertThat(tries.stream().filter(committed::containsKey))
              .as("commits of label %s", label)
              .hasSizeLessThan(2);
          tries.stream()
              .filter(it -> it.acknowledged > 0)
              .forEach(
                  it ->
                      assertThat(committed.get(it))
                          .as("the acknowledged delta of %s", label)
                          .isEqualTo(it.acknowledged));
        });
    for (Map<String, List<Rows.Version>> table : model.values()) {
      List<Rows.Version> counts = table.getOrDefault(Rows.COUNTER, List.of());
      assertThat(counts.isEmpty() ? 0 : counts.getLast().number())
          .as("no update is lost")
          .isEqualTo(counts.size());
    }
    for (Read read : reads) {
      assertThat(read.found)
          .as("%s of table %d from delta %d to %d", read.what, read.table, read.first, read.last)
          .containsExactlyElementsOf(expected(model.getOrDefault(read.table, Map.of()), read));
    }
  }

  private static void apply(
      Map<String, List<Rows.Version>> table, long delta, List<Rows.Edit> edits) {
    Map<String, Rows.Edit> winners = new HashMap<>();
    for (Rows.Edit edit : edits) {
      Rows.Edit earlier = winners.get(edit.key());
      Long before = earlier != null ? earlier.number() : current(table.get(edit.key()));
      winners.put(
          edit.key(),
          Rows.KEEP.equals(edit.number())
              ? new Rows.Edit(edit.key(), before == null ? Rows.DEFAULT : before)
              : edit);
    }
    winners.forEach(
        (key, edit) -> {
          List<Rows.Version> versions = table.computeIfAbsent(key, _ -> new ArrayList<>());
          if (!versions.isEmpty() && versions.getLast().to() == ColumnIds.CURRENT) {
            Rows.Version replaced = versions.removeLast();
            versions.add(new Rows.Version(key, replaced.number(), replaced.from(), delta));
          }
          if (edit.number() != null) {
            versions.add(new Rows.Version(key, edit.number(), delta, ColumnIds.CURRENT));
          }
        });
  }

  private static Long current(List<Rows.Version> versions) {
    return versions == null || versions.isEmpty() || versions.getLast().to() != ColumnIds.CURRENT
        ? null
        : versions.getLast().number();
  }

  private static List<Rows.Version> expected(Map<String, List<Rows.Version>> table, Read read) {
    return read.keys.stream()
        .flatMap(key -> table.getOrDefault(key, List.of()).stream())
        .filter(it -> it.from() <= read.last && it.to() > read.first)
        .map(
            it ->
                it.to() > read.last
                    ? new Rows.Version(it.key(), it.number(), it.from(), ColumnIds.CURRENT)
                    : it)
        .toList();
  }
}
