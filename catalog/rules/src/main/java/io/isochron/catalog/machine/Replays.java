package io.isochron.catalog.machine;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.Command;
import io.isochron.catalog.SiteCommand;
import io.isochron.catalog.state.Age;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.Branch;
import io.isochron.catalog.state.ClockDoubts;
import io.isochron.catalog.state.DeltaGaps;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.Edits;
import io.isochron.catalog.state.EventRecord;
import io.isochron.catalog.state.Lineage;
import io.isochron.catalog.state.NamedConsumer;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Sequences;
import io.isochron.catalog.state.Site;
import io.isochron.catalog.state.StreamPosition;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.Tag;
import io.isochron.catalog.state.TaggedDeltas;
import io.isochron.catalog.state.User;
import io.isochron.catalog.stream.Commit;
import io.isochron.catalog.stream.StreamRecord;
import io.isochron.core.error.SqlState;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * Takes over another cluster's commits, under their own numbers and stamps. That cluster has
 * checked them, so only the placement of their rows is decided here.
 */
final class Replays {
  private Replays() {}

  /** The time for an entry. No delta of a catalog may be stamped later than the catalog itself. */
  static Instant timeOf(Entry entry) {
    if (entry.request() instanceof Request.Submit submit
        && submit.command() instanceof Command.OfSite(SiteCommand command)) {
      Instant replayed =
          switch (command) {
            case SiteCommand.Replay it when !it.commits().isEmpty() ->
                it.commits().getLast().commit().stamp();
            case SiteCommand.CommitReplay it -> it.commit().stamp();
            case SiteCommand.ReplayCheckpoint it -> it.checkpoint().head().stampedAt();
            default -> entry.time();
          };
      return replayed.isAfter(entry.time()) ? replayed : entry.time();
    }
    return entry.time();
  }

  static Site.Upstream requireAt(Draft draft, StreamPosition place) {
    Site.Upstream upstream = Sites.upstream(draft, place.cluster());
    if (!upstream.position().isAt(place)) {
      throw SqlState.ROLLED_BACK.error(
          "the stream goes on from delta %d and event %d, not from %d and %d"
              .formatted(
                  upstream.position().delta(),
                  upstream.position().event(),
                  place.delta(),
                  place.event()));
    }
    return upstream;
  }

  static Step carried(Draft first, Boot sender, SiteCommand.Replay replay) {
    var _ = requireAt(first, replay.from());
    Sites.endWrites(first);
    takeCounters(first, replay.counters());
    List<DeltaRecord> deltas = new ArrayList<>();
    List<EventRecord> events = new ArrayList<>();
    Draft draft = first;
    for (int nth = 0; nth < replay.commits().size(); nth++) {
      draft = nth == 0 ? first : draft.next();
      Commit commit = replay.commits().get(nth).commit();
      define(draft, commit, null);
      DeltaGaps.Gap gap = commit.gap();
      if (gap != null && !commit.isFirstWriteAfterGap()) {
        Lineage lineage = draft.lineage;
        draft.skipTo(gap.next(), gap.confirmed(), DeltaRecord.RECOVER);
        draft.lineage = lineage.plus(gap).runningAt(draft.stamp);
      } else if (commit.delta() != null) {
        save(draft, sender, replay.commits().get(nth).rows());
      }
      Step step = finish(draft, commit, replay.purged());
      deltas.addAll(step.deltas());
      events.addAll(step.events());
    }
    Step last = draft.finish();
    return new Step(last.state(), last.outcome(), deltas, events);
  }

  private static void save(Draft draft, Boot sender, List<Command.Rows> rows) {
    begin(draft, sender, rows.stream().map(Command.Rows::table).distinct().toList());
    SmallCommits.commit(draft, sender, new Command.CommitRows(draft.index, rows, null));
  }

  private static void begin(Draft draft, Boot sender, List<Integer> tables) {
    Writes.begin(draft, sender, new Command.Open(User.ADMIN, Writes.NOTHING));
    List<Integer> known = tables.stream().filter(draft.tables::containsKey).toList();
    draft.put(draft.write(draft.index).withClaim(known, null, false));
  }

  static void open(Draft draft, Boot sender, SiteCommand.OpenReplay open) {
    var _ = requireAt(draft, open.from());
    begin(draft, sender, open.tables());
    if (open.commit().definitions().length > 0) {
      Map<Integer, Table> created =
          place(draft, Redefinition.ofCompressed(open.commit().definitions()));
      draft.put(draft.write(draft.index).withBranch(branch(Edits.NONE, created)));
    }
  }

  static Step staged(Draft draft, Boot sender, SiteCommand.CommitReplay replay) {
    var _ = requireAt(draft, replay.from());
    OpenWrite write = draft.write(replay.staged().write());
    Sites.endWrites(draft);
    draft.put(write);
    takeCounters(draft, replay.counters());
    define(draft, replay.commit(), write.definitions().created());
    Commits.commit(draft, sender, replay.staged());
    return finish(draft, replay.commit(), replay.purged());
  }

  private static Branch branch(Edits edits, Map<Integer, Table> created) {
    return new Branch(0, edits, List.of(), List.of(), created, 0);
  }

  private static Map<Integer, Table> place(Draft draft, Redefinition change) {
    var tables = draft.tables;
    Map<Integer, Table> placed = new TreeMap<>();
    for (Table table : change.created().values()) {
      placed.put(table.id(), onOwnEngines(draft, change, table));
      draft.put(requireNonNull(placed.get(table.id()))); // So that the next is placed around it.
    }
    draft.tables = tables;
    return placed;
  }

  private static Table onOwnEngines(Draft draft, Redefinition change, Table table) {
    return Tables.place(draft, table.withCopies(ownEngines(draft, change, table)));
  }

  /** They are chosen from the upstream cluster's only when it chooses its own. */
  private static List<String> ownEngines(Draft draft, Redefinition change, Table table) {
    return RestoredState.copies(
        change.keptEngines().contains(table.id())
            ? table.withCopies(Redefinition.formerEngines(draft.before, table))
            : table,
        draft.nodes.values().stream().filter(node -> !node.leaving()).toList());
  }

  /** Takes over a commit's definitions. Its new tables are placed now, unless they have been. */
  private static void define(Draft draft, Commit commit, @Nullable Map<Integer, Table> placed) {
    if (commit.isFirstWriteAfterGap()) {
      draft.lineage = draft.lineage.plus(requireNonNull(commit.gap()));
    }
    if (commit.definitions().length == 0) {
      return;
    }
    Redefinition change = Redefinition.ofCompressed(commit.definitions());
    Map<Integer, Table> created = placed != null ? placed : place(draft, change);
    Diffs.apply(draft, branch(change.edits(), created));
    draft.site =
        draft.site.with(Sites.upstream(draft).with(draft.site.setAside().after(change.edits())));
    for (int id : change.edits().tables().keySet()) {
      Table table = draft.tables.get(id);
      Table old = draft.before.tables().getOrDefault(id, created.get(id));
      if (table != null && old != null) {
        boolean isPlaced = ownEngines(draft, change, table).equals(old.copies());
        draft.put(isPlaced ? table.withCopies(old.copies()) : onOwnEngines(draft, change, table));
      } else if (old != null) {
        PendingChanges.letGo(draft, old, _ -> Long.MAX_VALUE);
      }
    }
    Sequences all = draft.sequences;
    draft.sequences =
        new Sequences(
            all.byName(), all.counters(), Math.max(all.lastId(), change.lastSequenceId()));
    setCounters(draft, change.counters());
  }

  /** No row may be ahead of its sequence, since the cluster can be promoted after any entry. */
  private static void takeCounters(Draft draft, Map<Integer, Sequences.Counter> counters) {
    if (!counters.isEmpty()) {
      setCounters(draft, counters);
    }
  }

  private static void setCounters(Draft draft, Map<Integer, Sequences.Counter> counters) {
    draft.sequences =
        draft.sequences.withCounters(
            Draft.persistent(draft.sequences.counters()).plusAll(counters));
    Counters.forgetUnused(draft);
  }

  /** Ends the draft of one commit, with the upstream cluster's records in place of its own. */
  private static Step finish(Draft draft, Commit commit, List<Integer> purged) {
    DeltaRecord delta = commit.delta();
    if (delta != null && delta.rowCount() > 0) {
      purged.forEach(id -> purgeIfChanged(draft, id, delta));
    }
    if (!purged.isEmpty() || !commit.isPlain()) {
      Tags.keepOnly(draft, (_, _) -> true);
      Repairs.dropDangling(draft);
    }
    for (EventRecord event : commit.events()) {
      if (!event.action().kind().endsWith("_node")) {
        draft.recorder.actFor(event.actors());
        draft.recorder.add(event.user(), event.action());
      }
    }
    Site.Upstream upstream = Sites.upstream(draft);
    StreamPosition reached = commit.after(upstream.position());
    draft.site = draft.site.with(upstream.at(reached));
    Step step = draft.finish();
    if (step.outcome().accepted().delta() != reached.delta()) {
      throw SqlState.DAMAGED.error(
          "delta %d of the stream does not follow delta %d"
              .formatted(reached.delta(), draft.before.lastDelta()));
    }
    return new Step(
        step.state(),
        step.outcome(),
        delta == null ? List.of() : List.of(delta),
        step.events().stream()
            .map(
                it ->
                    new EventRecord(
                        it.number(),
                        commit.stamp(),
                        it.latestDelta(),
                        it.user(),
                        it.action(),
                        it.actors()))
            .toList());
  }

  /** A table whose next rows are not to be had must not go on answering with its last. */
  private static void purgeIfChanged(Draft draft, int id, DeltaRecord delta) {
    Table table = draft.tables.get(id);
    if (table != null && delta.tables().contains(table.name())) {
      PendingChanges.letGo(draft, table, _ -> Long.MAX_VALUE);
      draft.tables = draft.tables.minus(id);
      Ownership.forget(draft, Securable.table(id));
    }
  }

  /** Adds the upstream cluster's doubts about its stamps, if an entry brings any. */
  static ClockDoubts withUpstreamDoubts(ClockDoubts own, Entry entry) {
    return entry.request() instanceof Request.Submit submit
            && submit.command()
                instanceof Command.OfSite(SiteCommand.ReplayCheckpoint(var checkpoint))
        ? own.inheriting(checkpoint.doubts(), null, entry.time())
        : own;
  }

  static void checkpoint(Draft draft, StreamRecord.Checkpoint checkpoint) {
    StreamPosition head = checkpoint.head();
    Site.Upstream upstream = Sites.upstream(draft, head.cluster());
    if (!head.covers(upstream.position()) || head.stampedAt().isBefore(upstream.completeUntil())) {
      return;
    }
    // A counter that is ahead of the rows only wastes numbers.
    setCounters(draft, checkpoint.counters());
    draft.lastIds = draft.lastIds.atLeast(checkpoint.lastIds());
    boolean isLevel = head.isAt(upstream.position());
    draft.site =
        draft.site.with(
            upstream.knowing(
                head.delta(), isLevel ? head.stampedAt() : upstream.position().stampedAt()));
    if (isLevel) {
      draft.consumers = TreePMap.empty(); // The upstream cluster has decided whom floors may pass.
      checkpoint.floors().forEach((id, floor) -> raiseFloor(draft, id, floor));
      Stream.concat(
              checkpoint.consumers().stream(),
              draft.before.consumers().values().stream().filter(NamedConsumer::isOfCluster))
          .forEach(it -> draft.consumers = draft.consumers.plus(it.name(), it));
    }
  }

  /**
   * A floor stops at the tag or the consumer of a backup of this cluster, and rises with a later
   * checkpoint.
   */
  private static void raiseFloor(Draft draft, int id, long floor) {
    Table table = draft.tables.get(id);
    if (table != null) {
      Age policy = table.history().retainFor();
      long highest =
          policy != null
              ? Math.min(
                  TaggedDeltas.highestFloorByOwnTags(draft.before, table),
                  heldFrom(draft, table, floor))
              : draft.before.oldestTag(id).map(Tag::delta).orElse(floor);
      if (Math.min(floor, highest) > table.floor()) {
        Retention.raiseFloor(draft, new Command.RaiseFloor(id, Math.min(floor, highest), policy));
      }
    }
  }

  /**
   * The oldest delta that this cluster's own consumers need of a table, unless they are overdue.
   */
  private static long heldFrom(Draft draft, Table table, long floor) {
    return draft.before.consumers().values().stream()
        .filter(it -> it.isOfCluster() && it.needsBefore(draft.before, table, floor))
        .filter(it -> it.advancedAt().isAfter(it.maxLag().before(draft.stamp).orElse(Instant.MIN)))
        .mapToLong(NamedConsumer::oldestNeeded)
        .min()
        .orElse(floor);
  }
}
