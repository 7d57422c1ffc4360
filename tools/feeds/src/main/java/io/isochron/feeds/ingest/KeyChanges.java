package io.isochron.feeds.ingest;

import static java.util.Objects.requireNonNull;

import io.isochron.core.bytes.Bytes;
import io.isochron.feeds.ingest.DeltaWriter.Outcome;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Writes lines so that a row whose key changes takes along the values that its create lacks. The
 * create's partition waits for the delete. No delta changes a row before such a delete, so the
 * table's history has the values however much later the create comes. One thread at a time.
 */
final class KeyChanges {
  private final DeltaWriter writer;
  private final OldRows oldRows;
  private final DeleteSearch search;

  /** Creates whose deletes are yet to be fetched, and what follows them in their partitions. */
  private List<Line> waiting = List.of();

  KeyChanges(DeltaWriter writer, OldRows oldRows, DeleteSearch search) {
    this.writer = writer;
    this.oldRows = oldRows;
    this.search = search;
  }

  boolean hasWrittenAll() {
    return waiting.isEmpty();
  }

  Outcome write(List<Line> more) throws SQLException {
    return waiting.isEmpty() && more.stream().allMatch(it -> it.keyChange() == null)
        ? writer.write(more)
        : new Pass(Stream.concat(waiting.stream(), more.stream()).toList()).write();
  }

  private record Placed(int place, Line line) {}

  /** Goes through some lines in their order, as far as no partition has to wait. */
  private final class Pass {
    private final Queue<Queue<Placed>> moving =
        new PriorityQueue<>(Comparator.comparingInt(it -> it.element().place));
    private final List<Queue<Placed>> held = new ArrayList<>();

    // All by the ids of changes of key. Values are empty if they are not to be had.
    private final Map<String, Line> creates = new HashMap<>();
    private final Set<String> deletes = new HashSet<>();
    private final Map<String, byte[]> values = new HashMap<>();

    Pass(List<Line> lines) {
      Map<Integer, Queue<Placed>> partitions = new HashMap<>();
      for (int place = 0; place < lines.size(); place++) {
        Line line = lines.get(place);
        partitions
            .computeIfAbsent(line.partition(), _ -> new ArrayDeque<>())
            .add(new Placed(place, line));
        switch (line.keyChange()) {
          case KeyChange.To to ->
              creates.merge(to.id(), line, (one, other) -> one.unlogged() == null ? other : one);
          case KeyChange.From from -> deletes.add(from.id());
          case null, default -> {}
        }
      }
      moving.addAll(partitions.values());
    }

    Outcome write() throws SQLException {
      while (!moving.isEmpty()) {
        Outcome outcome = writeUntilHeld();
        if (!(outcome instanceof Outcome.Saved)) {
          return outcome;
        }
        lookForDeletes();
      }
      waiting =
          held.stream()
              .flatMap(Queue::stream)
              .sorted(Comparator.comparingInt(Placed::place))
              .map(Placed::line)
              .toList();
      return new Outcome.Saved();
    }

    private Outcome writeUntilHeld() throws SQLException {
      List<Line> ready = new ArrayList<>();
      Set<Long> changed = new HashSet<>();
      while (!moving.isEmpty()) {
        Queue<Placed> partition = moving.remove();
        Line line = partition.element().line;
        if (line.keyChange() instanceof KeyChange.From from) {
          Line create = creates.get(from.id());
          Unlogged wanted = create == null ? null : create.unlogged();
          if ((create == null || wanted != null) && changed.contains(line.keyHash())) {
            Outcome before = writer.write(ready);
            if (!(before instanceof Outcome.Saved)) {
              return before;
            }
            ready = new ArrayList<>();
            changed = new HashSet<>();
          }
          byte[] old = wanted == null ? Bytes.EMPTY : oldRows.valuesBefore(line, wanted);
          if (old.length > 0) {
            release(from.id(), old);
          }
        } else if (line.keyChange() instanceof KeyChange.To to && line.unlogged() != null) {
          byte[] old = values.remove(to.id());
          if (old == null) {
            held.add(partition);
            continue;
          }
          line = old.length == 0 ? line : line.completedBy(old);
        }
        ready.add(line);
        if (line.hasRow()) {
          changed.add(line.keyHash());
        }
        partition.remove();
        if (!partition.isEmpty()) {
          moving.add(partition);
        }
      }
      return writer.write(ready);
    }

    private void lookForDeletes() throws SQLException {
      List<String> awaited = held.stream().map(this::awaitedBy).toList();
      for (String id : awaited) {
        Line delete =
            search.find(id, creates.keySet(), writer.position().of(Position.Fact.OFFSETS));
        if (delete == null) {
          release(id, Bytes.EMPTY);
        } else if (writer.position().hasApplied(delete)) {
          Unlogged wanted = requireNonNull(requireNonNull(creates.get(id)).unlogged());
          release(id, oldRows.valuesBefore(delete, wanted));
        }
      }
      // Each waits for a delete that is behind another, which no source brings about.
      if (moving.isEmpty() && deletes.containsAll(awaited)) {
        awaited.forEach(id -> release(id, Bytes.EMPTY));
      }
    }

    private void release(String id, byte[] old) {
      values.put(id, old);
      held.stream().filter(it -> awaitedBy(it).equals(id)).forEach(moving::add);
      held.removeIf(it -> awaitedBy(it).equals(id));
    }

    private String awaitedBy(Queue<Placed> partition) {
      return requireNonNull(partition.element().line.keyChange()).id();
    }
  }
}
