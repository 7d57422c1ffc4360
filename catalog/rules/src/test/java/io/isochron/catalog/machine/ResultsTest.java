package io.isochron.catalog.machine;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.MapChanges;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.pcollections.TreePMap;

/** What a result costs. {@link Script} checks in every test that it makes the leader's state. */
class ResultsTest {
  private static Decision decide(Script script, Command command) {
    Machine.Image image = script.image();
    Entry entry = new Entry(script.clock, script.request("gateway-1", command));
    return Decision.of(image, Labels.NONE, 0, image.state().index() + 1, 1, entry);
  }

  private static Command smallWrite(int table) {
    return new Command.WriteRows(
        new Command.OpenLate(Script.open(null, table), Long.MAX_VALUE),
        List.of(new Command.Rows(table, 3, 1, new byte[40])),
        null);
  }

  private static List<Integer> sizes(Script script, int table) {
    Command create = new Command.CreateTable("new", Script.SCHEMA, Script.ENGINES, "ada", null);
    return Stream.of(smallWrite(table), new Command.As("admin", (Command.Definition) create, null))
        .map(command -> decide(script, command))
        .peek(it -> assertThat(it.onlyRefuses()).isFalse())
        .map(it -> it.entry().encode().length)
        .toList();
  }

  @Test
  void anEntryGrowsNeitherWithTheTablesNorWithThePendingChanges() {
    Script script = new Script();
    int table = script.create("t");
    List<Integer> few = sizes(script, table);
    for (int nth = 0; nth < 1000; nth++) {
      var create = new Command.CreateTable("t" + nth, Script.SCHEMA, Script.ENGINES, "ada", null);
      script.submitUnchecked(new Command.As("admin", create, null));
      script.submitUnchecked(smallWrite(table));
    }

    List<Integer> many = sizes(script, table);
    // Only the numbers in it have grown.
    assertThat(many.getFirst()).isLessThan(few.getFirst() + 32);
    assertThat(many.getLast()).isLessThan(few.getLast() + 64);
  }

  @Test
  void aStateFromASnapshotTakesTheSameResults() {
    Script script = new Script();
    int table = script.create("t");
    script.submit(smallWrite(table));
    script.restartFromSnapshot();

    assertThat(decide(script, smallWrite(table)).entry().encode().length).isLessThan(300);
    script.submit(smallWrite(table));
    assertThat(script.table(table).shards().get(3).pending()).hasSize(2);
  }

  /** Counts how often it is compared. */
  private record Key(int number, int[] comparisons) implements Comparable<Key> {
    @Override
    public int compareTo(Key other) {
      comparisons[0]++;
      return Integer.compare(number, other.number);
    }
  }

  @Test
  void theWalkFindsEveryChangedKeyAndLooksAtFewOthers() {
    for (long seed = 0; seed < 50; seed++) {
      Random random = new Random(seed);
      int[] comparisons = {0};
      TreePMap<Key, Object> before = TreePMap.empty();
      for (int left = random.nextInt(5000); left > 0; left--) {
        before = before.plus(new Key(random.nextInt(5000), comparisons), new Object());
      }
      TreePMap<Key, Object> after = before;
      Set<Key> changed = new TreeSet<>();
      for (int left = 1 + random.nextInt(4); left > 0; left--) {
        Key key = new Key(random.nextInt(5000), comparisons);
        after = random.nextBoolean() ? after.plus(key, new Object()) : after.minus(key);
        var _ =
            Objects.equals(before.get(key), after.get(key))
                ? changed.remove(key)
                : changed.add(key);
      }

      List<Key> found = new ArrayList<>();
      comparisons[0] = 0;
      MapChanges.visit(before, after, (key, _, _) -> found.add(key));
      assertThat(comparisons[0]).as("seed %d", seed).isLessThan(200);
      assertThat(found).as("seed %d", seed).containsExactlyElementsOf(changed);
    }
  }
}
