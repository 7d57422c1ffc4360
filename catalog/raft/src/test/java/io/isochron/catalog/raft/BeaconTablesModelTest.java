package io.isochron.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Visits every order of the stores by which a leader shows three changes, and the loads by which a
 * read learns that its table is unchanged. {@link BeaconModelTest} covers the leader's right to.
 */
class BeaconTablesModelTest {
  private static final int CHANGES = 3;

  /** Change number n has index n and makes delta n, so every word that it stores becomes n. */
  enum Word {
    CHANGE_INDEX,
    LAST_DELTA,
    ALL_CHANGED,
    OWN_TABLE,
    OTHER_TABLE,
    READ_INDEX
  }

  enum Bug {
    NONE,
    DELTA_IS_STORED_FIRST,
    TABLE_IS_STORED_LAST,
    CHANGE_INDEX_IS_NOT_COMPARED,
    DELTA_IS_LOADED_LAST,
    TABLE_IS_LOADED_FIRST,
    DEFINITIONS_ARE_OVERLOOKED
  }

  /** The words after so many stores, and what the read has loaded so far. */
  private record World(
      Bug bug, List<Word> kinds, int known, int stored, List<Integer> loaded, int owed)
      implements ModelChecker.State<World> {
    List<Word> storesOf(int change) {
      Word kind = kinds.get(change - 1);
      return switch (bug) {
        case DELTA_IS_STORED_FIRST ->
            List.of(Word.LAST_DELTA, Word.CHANGE_INDEX, kind, Word.READ_INDEX);
        case TABLE_IS_STORED_LAST ->
            List.of(Word.CHANGE_INDEX, Word.LAST_DELTA, Word.READ_INDEX, kind);
        default -> List.of(Word.CHANGE_INDEX, Word.LAST_DELTA, kind, Word.READ_INDEX);
      };
    }

    List<Word> loads() {
      List<Word> order =
          new ArrayList<>(
              List.of(
                  Word.READ_INDEX,
                  Word.LAST_DELTA,
                  Word.ALL_CHANGED,
                  Word.OWN_TABLE,
                  Word.CHANGE_INDEX));
      if (bug == Bug.DELTA_IS_LOADED_LAST) {
        order.addLast(order.remove(1));
      } else if (bug == Bug.TABLE_IS_LOADED_FIRST) {
        order.addFirst(order.remove(3));
      }
      return order;
    }

    int shown(Word word) {
      int value = 0;
      for (int store = 0; store < stored; store++) {
        value = storesOf(1 + store / 4).get(store % 4) == word ? 1 + store / 4 : value;
      }
      return value;
    }

    int seen(Word word) {
      return loaded.get(loads().indexOf(word));
    }

    @Override
    public void forEachStep(BiConsumer<String, World> next) {
      if (stored < 4 * CHANGES) {
        next.accept("the leader stores", new World(bug, kinds, known, stored + 1, loaded, owed));
      }
      if (loaded.size() < loads().size()) {
        List<Integer> more = new ArrayList<>(loaded);
        more.add(shown(loads().get(loaded.size())));
        int published = loaded.isEmpty() ? shown(Word.READ_INDEX) : owed;
        next.accept("the read loads", new World(bug, kinds, known, stored, more, published));
      }
      if (loaded.isEmpty() && known < shown(Word.READ_INDEX)) {
        next.accept("the feed moves", new World(bug, kinds, known + 1, stored, loaded, owed));
      }
    }

    @Override
    public long fingerprint() {
      long hash = ModelChecker.mix(ModelChecker.mix(known + 1L, stored), owed);
      for (int value : loaded) {
        hash = ModelChecker.mix(hash, value + 1L);
      }
      return hash;
    }

    @Override
    public String broken() {
      if (loaded.size() < loads().size()
          || seen(Word.OWN_TABLE) > known
          || (seen(Word.ALL_CHANGED) > known && bug != Bug.DEFINITIONS_ARE_OVERLOOKED)
          || (seen(Word.CHANGE_INDEX) != seen(Word.READ_INDEX)
              && bug != Bug.CHANGE_INDEX_IS_NOT_COMPARED)) {
        return null;
      }
      int delta = seen(Word.LAST_DELTA);
      if (delta < owed || delta > shown(Word.READ_INDEX)) {
        return "a read names a delta that is stale, or not yet published";
      }
      return kinds.subList(known, delta).stream().allMatch(Word.OTHER_TABLE::equals)
          ? null
          : "a read names a delta at which its table was different";
    }
  }

  private static Stream<String> counterexamples(Bug bug) {
    List<Word> kinds = List.of(Word.ALL_CHANGED, Word.OWN_TABLE, Word.OTHER_TABLE);
    return IntStream.range(0, 27)
        .mapToObj(n -> List.of(kinds.get(n % 3), kinds.get(n / 3 % 3), kinds.get(n / 9)))
        .map(changes -> new World(bug, changes, 0, 0, List.of(), 0))
        .flatMap(start -> ModelChecker.check(start).counterexample().stream());
  }

  @Test
  void aTableThatSeemsUnchangedIsSoAtTheLatestDelta() {
    assertThat(counterexamples(Bug.NONE)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void aPlantedBugIsFound(Bug bug) {
    assertThat(counterexamples(bug)).isNotEmpty();
  }
}
