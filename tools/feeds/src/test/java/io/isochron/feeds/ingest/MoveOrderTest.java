package io.isochron.feeds.ingest;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.bytes.Bytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A row stays the same row through changes of its key, however their events are batched. */
class MoveOrderTest {
  private static final int KEYS = 8;

  private record Event(Line line, int millis) {}

  private final Map<Integer, Long> offsets = new HashMap<>();

  /** Its columns name the row, which the table learns only from the line that makes it. */
  private Line line(
      int partition, int key, String row, Line.Effect effect, @Nullable KeyChange half) {
    long offset = offsets.merge(partition, 1L, Long::sum);
    return new Line(partition, offset, row, Bytes.EMPTY, key + 1, effect).as(half, null);
  }

  private Line delete(int partition, String id, int key) {
    return line(partition, key, "?", Line.Effect.DELETE, new KeyChange.From(id, "" + key));
  }

  private Line create(int partition, String id, int key) {
    return line(partition, key, "?", Line.Effect.UPSERT, new KeyChange.To(id, "" + key));
  }

  @Test
  void randomChangesOfKeyKeepEachRowThroughAnyBatchesAndRestarts() {
    for (int seed = 0; seed < Integer.getInteger("seeds", 2000); seed++) {
      Random random = new Random(seed);
      int[] partitionOf = random.ints(KEYS, 0, 4).map(it -> it * 40).toArray();
      Map<Integer, String> source = new HashMap<>();
      List<Line> unapplied = new ArrayList<>(history(random, partitionOf, source));
      Map<Integer, String> table = new HashMap<>();
      while (!unapplied.isEmpty()) {
        applyUntilKilled(random, unapplied, table);
      }
      assertThat(table).as("seed " + seed).isEqualTo(source);
    }
  }

  /** In the order in which {@link TopicReader} merges them. Many share a timestamp. */
  private List<Line> history(Random random, int[] partitionOf, Map<Integer, String> rows) {
    List<Event> events = new ArrayList<>();
    int pace = 1 + random.nextInt(30);
    for (int step = 0; step < 60; step++) {
      int key = random.nextInt(KEYS);
      int next = random.nextInt(KEYS);
      int partition = partitionOf[key];
      List<Line> lines;
      if (rows.putIfAbsent(key, "row " + step) == null) {
        lines = List.of(line(partition, key, "row " + step, Line.Effect.UPSERT, null));
      } else if (!rows.containsKey(next)) {
        rows.put(next, requireNonNull(rows.remove(key)));
        lines =
            List.of(delete(partition, "" + step, key), create(partitionOf[next], "" + step, next));
      } else if (random.nextInt(3) > 0) {
        rows.remove(key);
        lines = List.of(line(partition, key, "?", Line.Effect.DELETE, null));
      } else {
        lines = List.of(line(partition, key, "?", Line.Effect.UPSERT, null));
      }
      lines.forEach(it -> events.add(new Event(it, events.size() / pace)));
    }
    return events.stream()
        .sorted(Comparator.comparingInt(Event::millis).thenComparingInt(it -> it.line.partition()))
        .map(Event::line)
        .toList();
  }

  private static void applyUntilKilled(
      Random random, List<Line> unapplied, Map<Integer, String> table) {
    MoveOrder order = new MoveOrder(Long.MAX_VALUE);
    List<Line> topic = List.copyOf(unapplied);
    for (int from = 0, to; from < topic.size(); from = to) {
      to = Math.min(topic.size(), from + 1 + random.nextInt(6));
      boolean isAll = to == topic.size();
      order.add(topic.subList(from, to), 0);
      for (List<Line> turn : SeriesOrder.turns(order.take(_ -> isAll), 2, true, true)) {
        for (List<Line> delta :
            turn.stream().gather(Gatherers.windowFixed(1 + random.nextInt(9))).toList()) {
          for (Line line : delta) {
            Line due =
                unapplied.stream()
                    .filter(it -> it.partition() == line.partition())
                    .findFirst()
                    .orElseThrow();
            assertThat(line.offset()).isEqualTo(due.offset());
            unapplied.remove(due);
          }
          KeyMoves.movesFirst(delta).forEach(line -> apply(line, table));
          if (random.nextInt(15) == 0) {
            return;
          }
        }
      }
    }
    assertThat(order.isEmpty()).isTrue();
  }

  private static void apply(Line line, Map<Integer, String> table) {
    if (line.keyChange() instanceof KeyChange.Move move
        && table.containsKey(Integer.valueOf(move.key()))) {
      String row = requireNonNull(table.remove(Integer.valueOf(move.key())));
      assertThat(table.put(Integer.valueOf(move.newKey()), row)).isNull();
    }
    int key = (int) line.keyHash() - 1;
    if (line.effect() == Line.Effect.UPSERT) {
      table.putIfAbsent(key, line.columns());
    } else {
      assertThat(table.remove(key) != null).isEqualTo(line.keyChange() == null);
    }
  }

  @Test
  void aHalfWaitsForItsOtherUntilItIsOverdueOrTooMuchIsKeptBack() {
    MoveOrder order = new MoveOrder(10_000);
    Line lone = create(0, "a", 1);
    order.add(List.of(lone), 5);
    assertThat(order.take(added -> added < 5)).isEmpty();
    assertThat(order.take(added -> added < 6)).containsExactly(lone);

    List<Line> many = IntStream.range(0, 100).mapToObj(it -> create(0, "b" + it, it)).toList();
    order.add(many, 5);
    assertThat(many).startsWith(order.take(_ -> false).toArray(Line[]::new));
    assertThat(order.take(_ -> true)).hasSizeBetween(1, 50);
  }

  @Test
  void changesThatEachNeedTheOthersKeyAreNoMoves() {
    MoveOrder order = new MoveOrder(10_000);
    order.add(
        List.of(delete(0, "a", 1), delete(1, "b", 2), create(0, "b", 1), create(1, "a", 2)), 0);
    assertThat(order.take(_ -> false))
        .hasSize(4)
        .first()
        .extracting(Line::keyChange)
        .isInstanceOf(KeyChange.From.class);
  }

  @Test
  void aMoveGoesAheadOfOtherRowsThoughTheirKeysAreNotHashed() {
    Line other = unhashed(0, Line.Effect.UPSERT);
    Line delete = unhashed(1, Line.Effect.DELETE).as(new KeyChange.From("a", "1"), null);
    Line create = unhashed(2, Line.Effect.UPSERT).as(new KeyChange.To("a", "2"), null);
    Line move = delete.as(new KeyChange.Move(delete, create), null);
    assertThat(KeyMoves.movesFirst(List.of(other, move, create)))
        .containsExactly(move, other, create);
  }

  private Line move(String id, int key, int newKey) {
    Line delete = delete(0, id, key);
    return delete.as(new KeyChange.Move(delete, create(0, id, newKey)), null);
  }

  private static Line createOf(Line move) {
    return ((KeyChange.Move) requireNonNull(move.keyChange())).create();
  }

  @Test
  void anEarlierUpdateOfAMovedRowDoesNotPartTheCreates() {
    Line update = line(0, 2, "?", Line.Effect.UPSERT, null);
    Line one = move("a", 1, 11);
    Line two = move("b", 2, 12);
    assertThat(KeyMoves.movesFirst(List.of(update, one, createOf(one), two, createOf(two))))
        .containsExactly(update, one, two, createOf(one), createOf(two));
  }

  @Test
  void movesAndDeletesCanBeKeptApart() {
    Line gone = line(0, 1, "?", Line.Effect.DELETE, null);
    Line move = move("a", 2, 1);
    Line later = line(0, 3, "?", Line.Effect.DELETE, null);
    assertThat(KeyMoves.apartFromDeletes(List.of(gone, move, createOf(move), later)))
        .containsExactly(List.of(gone), List.of(move, createOf(move)), List.of(later));
  }

  private static Line unhashed(int key, Line.Effect effect) {
    return new Line(0, key, "id", Bytes.EMPTY, Line.UNREAD_KEY, effect)
        .underRecordKey(new byte[] {(byte) key});
  }

  @Test
  void aDeleteThatReachesFarKeepsItsPlaceAmongTheLinesOfOtherSeries() {
    List<Line> lines =
        List.of(
            line(64, 2, "child", Line.Effect.UPSERT, null),
            line(0, 1, "former parent", Line.Effect.DELETE, null));
    assertThat(SeriesOrder.turns(lines, 2, true, true).stream().flatMap(List::stream))
        .isEqualTo(lines);
  }
}
