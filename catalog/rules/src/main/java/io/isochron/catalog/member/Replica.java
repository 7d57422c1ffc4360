package io.isochron.catalog.member;

import io.isochron.catalog.feed.CarriedRows;
import io.isochron.catalog.feed.Feed;
import io.isochron.catalog.feed.Landmark;
import io.isochron.catalog.format4.Redefinitions;
import io.isochron.catalog.history.History;
import io.isochron.catalog.machine.Decision;
import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Machine;
import io.isochron.catalog.machine.Outcome;
import io.isochron.catalog.machine.Result;
import io.isochron.catalog.machine.Rules;
import io.isochron.catalog.machine.SecondZone;
import io.isochron.catalog.machine.Step;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.wire.Beacon;
import io.isochron.catalog.wire.CatalogMethods.Event;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.bytes.Format;
import io.isochron.core.disk.Disk;
import io.isochron.core.run.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/**
 * One member's copy of the catalog. One thread at a time applies, snapshots and restores, and may
 * wait for the disk; any thread may read.
 */
public final class Replica {
  /** All that a replica holds, but for the files of its history. */
  public record Image(Machine.Image machine, History.Image history) {}

  /** Sees each entry that makes a delta before it is published, and may hold it up briefly. */
  @FunctionalInterface
  public interface Previewer {
    void preview(CatalogState before, Event event, DeltaRecord delta);
  }

  /** The last entry that has been applied or skipped, and what the machine held after it. */
  record Applied(long entry, Machine.Image image) {}

  /** A node that is further behind than this gets a whole state. */
  private static final int FEED_BYTES = 16 << 20;

  private static final int MOST_UNANNOUNCED = 32;

  private final UUID clusterId;
  private final History history;
  private final Feed feed;
  private final Publisher publisher = new Publisher();
  private final Landmark landmark = new Landmark();
  private volatile Previewer previewer = (_, _, _) -> {};

  /** By serial, what this member has decided as the leader, and so need not read from the log. */
  private final Map<Long, Decision> foreseen = new ConcurrentHashMap<>();

  private Machine machine;
  private volatile Applied applied;
  private int unannounced;

  /** Starts unformed, and keeps the history's files on {@code disk}. */
  public Replica(Disk disk, Scheduler scheduler) {
    this(disk, scheduler, History.SEGMENT_DELTAS);
  }

  public Replica(Disk disk, Scheduler scheduler, int segmentDeltas) {
    clusterId = disk.clusterId();
    history = new History(disk, segmentDeltas);
    feed = new Feed(scheduler, FEED_BYTES);
    machine = new Machine(history);
    applied = new Applied(0, machine.image());
  }

  /** From now on shows its states there. Not beside {@link #apply}. */
  public void showOn(Beacon own) {
    publisher.showOn(own, state());
  }

  public void previewWith(Previewer chosen) {
    previewer = chosen;
  }

  public UUID clusterId() {
    return clusterId;
  }

  public CatalogState state() {
    return feed.state();
  }

  /**
   * Applies a committed entry as nodes get it, or decides one of a log without terms. Indexes rise,
   * and may have gaps.
   *
   * @throws IsochronException if this member cannot run it as the others do, and so must stop
   */
  public Outcome apply(long index, byte[] entry) {
    return apply(0, index, entry, index);
  }

  /**
   * The same for an entry of a term, where the entries up to {@code committed} will follow at once.
   * Nodes then hear of them together, and those who wait for the later ones are spared a second
   * poll.
   */
  public Outcome apply(long term, long index, byte[] logged, long committed) {
    Entry entry = Entry.decode(logged);
    Outcome outcome;
    if (entry.request() instanceof Result result) {
      outcome = applyResult(term, new Event(index, logged), entry, result);
    } else if (entry.request().changesNothing() || Rules.areFrozenFor(state(), entry)) {
      outcome = runRequest(term, new Event(index, logged), entry);
    } else if (term == 0) {
      outcome = decideAlone(index, entry);
    } else {
      // It was logged just after the entry that raised the version.
      publisher.skip(index);
      outcome = Outcome.ofVoidEntry(state());
    }
    applied = new Applied(index, machine.image());
    if (index >= committed || unannounced >= MOST_UNANNOUNCED) {
      announce();
    }
    return outcome;
  }

  @SuppressWarnings("ReferenceEquality") // A state must share its parts with the one before.
  private Outcome applyResult(long term, Event event, Entry entry, Result result) {
    if (entry.zone() instanceof SecondZone.Missed(long verdict)) {
      publisher.skip(event.index());
      return machine.miss(result, verdict);
    } else if (term != 0 && !machine.isNext(result, term, event.index())) {
      publisher.skip(event.index());
      return Outcome.ofVoidEntry(state());
    }
    Decision own = foreseen.get(result.place().serial());
    return own != null
            && own.result().place().equals(result.place())
            && own.before().state() == state()
        ? accept(event, own.result(), own.effect())
        : accept(event, result, result.effectOn(state()));
  }

  private Outcome decideAlone(long index, Entry entry) {
    Machine.Image image = machine.image();
    Decision decision =
        Decision.of(image, history, 0, index, Math.abs(image.lastResult()) + 1, entry);
    Format.adopt(Rules.VERSION, "the cluster");
    return accept(
        new Event(index, decision.entry().encode()), decision.result(), decision.effect());
  }

  private Outcome accept(Event event, Result result, Result.Effect effect) {
    Format.adopt(Math.max(Rules.VERSION, effect.state().formatVersion()), "the cluster");
    Step step = effect.step();
    machine.accept(result, step);
    return publish(
        event, step, effect.records().definitions(), CarriedRows.of(result, state(), step.state()));
  }

  /** Until version 5, every member and node runs the rules for itself. */
  private Outcome runRequest(long term, Event logged, Entry entry) {
    boolean begins = entry.audited() && term > state().lineage().term();
    Entry asked = begins ? entry.beginning(term) : entry;
    Step step = machine.apply(logged.index(), asked);
    return publish(
        begins ? new Event(logged.index(), asked.encode()) : logged,
        step,
        step.events().isEmpty() || entry.format() < 3
            ? Bytes.EMPTY
            : Redefinitions.between(state(), step),
        CarriedRows.NONE);
  }

  private Outcome publish(Event event, Step step, byte[] definitions, CarriedRows rows) {
    long index = event.index();
    CatalogState next = step.state();
    if (!step.deltas().isEmpty()) {
      previewer.preview(state(), event, step.deltas().getLast());
    }
    publisher.publish(index, state(), step);
    history.skip(next.gaps());
    step.deltas().forEach(history::add);
    step.events().forEach(history::add);
    if (definitions.length > 0) {
      history.addDefinitions(step.events().getFirst(), definitions);
    }
    if (next.index() == index) {
      landmark.note(state(), next);
      unannounced++;
      feed.add(List.of(new Feed.Kept(event, next.stampedAt(), rows)), next);
    }
    return step.outcome();
  }

  Applied applied() {
    return applied;
  }

  void foresee(Decision decision) {
    foreseen.put(decision.result().place().serial(), decision);
  }

  void forget(Decision decision) {
    foreseen.remove(decision.result().place().serial());
  }

  public Landmark landmark() {
    return landmark;
  }

  /** Passes a committed entry that is the log's own, such as the one that begins a term. */
  public void skip(long index) {
    publisher.skip(index);
    applied = new Applied(index, machine.image());
    announce();
  }

  /** Wakes the nodes that wait for entries which have been applied. */
  public void announce() {
    if (unannounced > 0) {
      unannounced = 0;
      feed.wakeAll();
    }
  }

  /** An immutable picture of this moment. It costs next to nothing. */
  public Image snapshot() {
    return new Image(machine.image(), history.image());
  }

  /** Moves older history to files. This alone may run beside {@link #apply}. */
  public void spill() {
    history.spill();
  }

  public void restore(Image image, History.Source source) {
    publisher.publishWhole(image.machine().state().index(), image.machine().state());
    history.skip(image.machine().state().gaps());
    history.restore(image.history(), source);
    machine = new Machine(image.machine(), history);
    applied = new Applied(image.machine().state().index(), machine.image());
    feed.reset(image.machine().state());
  }

  /** Whether {@link #spill} should not wait for the usual snapshot. */
  public boolean needsSpill() {
    return history.needsSpill();
  }

  /** Part of what belongs in one file of the history, for a member that lacks it. */
  public byte[] contents(History.File file, int from) {
    return history.contents(file, from);
  }

  Feed feed() {
    return feed;
  }

  Publisher publisher() {
    return publisher;
  }

  History history() {
    return history;
  }
}
