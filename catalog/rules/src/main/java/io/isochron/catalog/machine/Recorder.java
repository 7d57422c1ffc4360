package io.isochron.catalog.machine;

import io.isochron.catalog.state.Actor;
import io.isochron.catalog.state.Audit;
import io.isochron.catalog.state.AuditEvent;
import io.isochron.catalog.state.EventRecord;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.User;
import io.isochron.core.error.SqlState;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePVector;

/** Gathers the events of one entry, and keeps the state's {@link Audit}. */
final class Recorder {
  private static final int MOST_EVENTS_A_WRITE = 1000;

  /** A policy may raise a floor every two seconds. */
  private static final Duration BETWEEN_TRIMS = Duration.ofHours(1);

  private record Act(
      @Nullable String user, AuditEvent action, boolean namesDelta, List<Actor> actors) {}

  private long lastEvent;
  private final List<Act> acts = new ArrayList<>();
  private List<Actor> actors = List.of();
  private Map<Long, List<AuditEvent>> ofWrites;
  private List<AuditEvent> untimed;
  private Map<Integer, Instant> trimmedAt;
  private List<String> formerNodes;

  Recorder(Audit before) {
    lastEvent = before.lastEvent();
    ofWrites = before.ofWrites();
    untimed = before.untimed();
    trimmedAt = before.trimmedAt();
    formerNodes = before.formerNodes();
  }

  /** The entry's delta and its later events are the doing of these connections. */
  void actFor(List<Actor> connections) {
    actors = connections;
  }

  List<Actor> actors() {
    return actors;
  }

  void add(@Nullable String user, AuditEvent action) {
    add(user, action, true);
  }

  /** Records an event, which gives its kind to the entry's delta only if {@code namesDelta}. */
  void add(@Nullable String user, AuditEvent action, boolean namesDelta) {
    acts.add(new Act(user, action, namesDelta, actors));
  }

  /** Whoever holds the cluster's secrets is its administrator. */
  void addByOperator(AuditEvent action) {
    add(User.ADMIN, action);
  }

  /** Records an operator's action at the next start of a node. */
  void addOnceTimed(AuditEvent action) {
    untimed = TreePVector.from(untimed).plus(action);
  }

  /** Forgets every later event, and the events that wait for a time. */
  void goBackTo(long event) {
    lastEvent = event;
    untimed = List.of();
  }

  void timeIsKnown() {
    untimed.forEach(this::addByOperator);
    untimed = List.of();
  }

  /** Records an event if and when a write commits. */
  void addAtCommit(long write, AuditEvent action) {
    List<AuditEvent> earlier = ofWrites.getOrDefault(write, List.of());
    if (earlier.size() >= MOST_EVENTS_A_WRITE) {
      throw SqlState.LIMIT_EXCEEDED.error(
          "a write may restore or revert at most %d times".formatted(MOST_EVENTS_A_WRITE));
    }
    ofWrites = Draft.persistent(ofWrites).plus(write, TreePVector.from(earlier).plus(action));
  }

  /** Forgets all but the first so many of the events that wait for a write's commit. */
  void keepAtCommit(long write, int count) {
    List<AuditEvent> events = ofWrites.getOrDefault(write, List.of());
    if (events.size() > count) {
      ofWrites = Draft.persistent(ofWrites).plus(write, List.copyOf(events.subList(0, count)));
    }
  }

  void committed(long write, String user) {
    ofWrites.getOrDefault(write, List.of()).forEach(action -> add(user, action));
  }

  /** Records what a table's policy did, unless it has lately recorded the same. */
  void addByPolicy(int table, Instant now, AuditEvent action) {
    Instant last = trimmedAt.get(table);
    if (last == null || now.isAfter(last.plus(BETWEEN_TRIMS))) {
      trimmedAt = Draft.persistent(trimmedAt).plus(table, now);
      add(null, action.about(List.of(table)));
    }
  }

  void left(String node) {
    formerNodes = Stream.concat(formerNodes.stream(), Stream.of(node)).distinct().toList();
  }

  /** The kind of this entry's delta, if an event gives it one. */
  Optional<String> kind() {
    return acts.stream().filter(Act::namesDelta).findFirst().map(it -> it.action.kind());
  }

  List<EventRecord> events(Instant stamp, long latestDelta) {
    List<EventRecord> events = new ArrayList<>();
    for (Act each : acts) {
      long number = lastEvent + events.size() + 1;
      events.add(new EventRecord(number, stamp, latestDelta, each.user, each.action, each.actors));
    }
    return events;
  }

  /** Leaves out what concerned writes and tables that are gone. */
  Audit audit(Map<Long, OpenWrite> writes, Map<Integer, Table> tables) {
    return new Audit(
        lastEvent + acts.size(),
        within(ofWrites, writes),
        untimed,
        acts.isEmpty() ? trimmedAt : within(trimmedAt, tables),
        formerNodes);
  }

  private static <K extends Comparable<K>, V> Map<K, V> within(Map<K, V> map, Map<K, ?> living) {
    return map.isEmpty()
        ? map
        : Draft.persistent(map)
            .minusAll(map.keySet().stream().filter(key -> !living.containsKey(key)).toList());
  }
}
