package io.isochron.catalog.format4;

import static java.util.Objects.requireNonNullElse;

import io.isochron.catalog.Command;
import io.isochron.catalog.ConsumerChange;
import io.isochron.catalog.state.Age;
import io.isochron.catalog.state.AuditEvent;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaGaps;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.NamedConsumer;
import io.isochron.catalog.state.Namespace;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Rights;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.SqlState;
import java.time.Instant;
import java.util.List;
import java.util.function.LongFunction;

/** Named consumers, who may change them, and what they hold back. They take no delta or lock. */
final class Consumers {
  private static final int MOST_CONSUMERS = 1000;

  private Consumers() {}

  static void change(Draft draft, Command.ChangeConsumer command) {
    Rights rights = draft.before.rights(command.user());
    String name = command.name();
    switch (command.change()) {
      case ConsumerChange.Create create -> create(draft, rights, name, create);
      case ConsumerChange.Advance(long delta) -> {
        NamedConsumer consumer = own(draft, rights, name);
        if (delta > consumer.delta()) {
          draft.before.requireReached(delta);
          put(draft, consumer.advancedTo(delta, draft.stamp));
        }
      }
      case ConsumerChange.SetMaxLag(Age maxLag) -> {
        NamedConsumer consumer = own(draft, rights, name).withMaxLag(maxLag);
        requireLagPermitted(draft, rights, consumer);
        put(draft, consumer);
        record(draft, rights, "alter_consumer", consumer);
      }
      case ConsumerChange.Drop() -> {
        NamedConsumer consumer = draft.before.consumer(name);
        // It holds back their tables' history, so their owners may drop it too.
        if (consumer.tables().stream().noneMatch(id -> owns(rights, id))) {
          var _ = own(draft, rights, name);
        }
        draft.consumers = draft.consumers.minus(name);
        record(draft, rights, "drop_consumer", consumer);
      }
      default -> throw Rules.later(command.change());
    }
  }

  private static void create(
      Draft draft, Rights rights, String name, ConsumerChange.Create create) {
    List<LogicalTable.Id> ids = create.tables().stream().distinct().toList();
    if (ids.isEmpty()) {
      rights.requireSuperuser("follow the whole cluster");
    }
    ids.forEach(id -> rights.require(Right.SELECT, draft.table(id.first())));
    if (ids.stream().anyMatch(id -> Namespace.isTemporary(draft.table(id.first()).name()))) {
      throw SqlState.NOT_SUPPORTED.error("a temporary table cannot be followed");
    }
    if (draft.consumers.containsKey(name)) {
      throw SqlState.DUPLICATE_OBJECT.error("consumer \"%s\" already exists".formatted(name));
    }
    if (draft.consumers.size() >= MOST_CONSUMERS) {
      throw SqlState.LIMIT_EXCEEDED.error(
          "there are " + MOST_CONSUMERS + " consumers; drop some first");
    }
    long after = requireNonNullElse(create.after(), 0L);
    draft.before.requireCommitted(after);
    LongFunction<NamedConsumer> withSnapshotAt =
        at ->
            new NamedConsumer(
                name, ids, after, at, create.maxLag(), rights.user(), draft.stamp, draft.stamp);
    NamedConsumer consumer = withSnapshotAt.apply(0);
    if (create.after() == null) {
      consumer = withSnapshotAt.apply(oldestWhole(draft.before, consumer));
    }
    consumer.requireRetained(draft.before);
    requireLagPermitted(draft, rights, consumer);
    put(draft, consumer);
    record(draft, rights, "create_consumer", consumer);
  }

  /** The oldest delta after which a consumer's tables retain every change, or 0 if they all do. */
  private static long oldestWhole(CatalogState state, NamedConsumer consumer) {
    long floor =
        state.tables().values().stream()
            .filter(table -> consumer.needsBefore(state, table, table.floor()))
            .mapToLong(Table::floor)
            .max()
            .orElse(0);
    return state.gaps().hiding(floor).map(DeltaGaps.Gap::next).orElse(floor);
  }

  private static void requireLagPermitted(Draft draft, Rights rights, NamedConsumer consumer) {
    Instant usual = NamedConsumer.USUAL_MAX_LAG.before(draft.stamp).orElseThrow();
    if (consumer.maxLag().before(draft.stamp).orElse(Instant.MIN).isBefore(usual)
        && !consumer.tables().stream().allMatch(id -> owns(rights, id))) {
      throw SqlState.NOT_PERMITTED.error(
          "permission denied; on another user's table, max_lag must be a time of at most "
              + NamedConsumer.USUAL_MAX_LAG);
    }
  }

  private static boolean owns(Rights rights, LogicalTable.Id table) {
    return rights.has(Right.OWNER, Securable.table(table.first()));
  }

  private static NamedConsumer own(Draft draft, Rights rights, String name) {
    NamedConsumer consumer = draft.before.consumer(name);
    if (!rights.owns(consumer) || draft.entryFormat < 4 && !rights.user().equals(consumer.user())) {
      rights.requireSuperuser("change another user's consumer");
    }
    return consumer;
  }

  /**
   * Refuses a floor that would pass a consumer unawares. A policy names those that it knows to be
   * beyond their bounds. A user's truncation passes only those of the whole cluster.
   */
  static void requireNonePassed(Draft draft, Table table, Command.RaiseFloor raise) {
    for (NamedConsumer consumer : draft.consumers.values()) {
      if (!consumer.needsBefore(draft.before, table, raise.floor())
          || consumer.passedBy(draft.before).isPresent()) {
        continue;
      }
      if (raise.byPolicy() != null && !raise.overdue().contains(consumer.name())) {
        throw SqlState.ROLLED_BACK.error(
            "consumer \"%s\" has come meanwhile".formatted(consumer.name()));
      }
      if (raise.byPolicy() == null && !consumer.isOfCluster()) {
        throw SqlState.DEPENDED_ON.error(
            "consumer \"%s\" has yet to read the changes of \"%s\" after delta %d; let it catch up, or DROP CONSUMER first"
                .formatted(consumer.name(), table.name(), consumer.oldestNeeded()));
      }
    }
  }

  /**
   * Up to where a user's truncation may delete at once. What a standby has yet to read only becomes
   * unreadable, and is given up later. A branch notes the whole truncation, for its commit.
   */
  static long deletable(Draft draft, Table table, long floor) {
    return draft.entryFormat < 4 || draft.isInBranch() || draft.site.upstream() != null
        ? floor
        : draft.consumers.values().stream()
            .filter(it -> it.keepsStored(table))
            .mapToLong(NamedConsumer::oldestNeeded)
            .reduce(floor, Math::min);
  }

  private static void put(Draft draft, NamedConsumer consumer) {
    draft.consumers = draft.consumers.plus(consumer.name(), consumer);
  }

  private static void record(Draft draft, Rights rights, String kind, NamedConsumer consumer) {
    String detail = "at delta %d, max_lag: %s".formatted(consumer.delta(), consumer.maxLag());
    draft.recorder.add(rights.user(), AuditEvent.of(kind, consumer.name(), detail));
  }
}
