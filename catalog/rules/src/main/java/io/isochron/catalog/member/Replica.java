package io.isochron.catalog.member;

import io.isochron.catalog.feed.Feed;
import io.isochron.catalog.feed.Landmark;
import io.isochron.catalog.history.History;
import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Machine;
import io.isochron.catalog.machine.Outcome;
import io.isochron.catalog.machine.Redefinition;
import io.isochron.catalog.machine.Step;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.wire.Beacon;
import io.isochron.catalog.wire.CatalogMethods.Event;
import io.isochron.core.disk.Disk;
import io.isochron.core.run.Scheduler;
import java.util.List;
import java.util.UUID;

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

  /** A node that is further behind than this gets a whole state. */
  private static final int FEED_BYTES = 16 << 20;

  private static final int MOST_UNANNOUNCED = 32;

  private final UUID clusterId;
  private final History history;
  private final Feed feed;
  private final Publisher publisher = new Publisher();
  private final Landmark landmark = new Landmark();
  private volatile Previewer previewer = (_, _, _) -> {};
  private Machine machine;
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
   * Runs a committed entry as nodes get it, or one of a log without terms. Indexes rise, and may
   * have gaps.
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
    Entry decoded = Entry.decode(logged);
    boolean begins = decoded.audited() && term > state().lineage().term();
    Step step = machine.apply(index, begins ? decoded.beginning(term) : decoded);
    CatalogState next = step.state();
    Event event = new Event(index, begins ? decoded.beginning(term).encode() : logged);
    if (!step.deltas().isEmpty()) {
      previewer.preview(state(), event, step.deltas().getLast());
    }
    publisher.publish(index, state(), step);
    history.skip(next.gaps());
    step.deltas().forEach(history::add);
    step.events().forEach(history::add);
    if (!step.events().isEmpty() && decoded.format() >= 3) {
      history.addDefinitions(step.events().getFirst(), Redefinition.between(state(), step));
    }
    if (next.index() == index) {
      landmark.note(state(), next);
      unannounced++;
      feed.add(List.of(new Feed.Kept(event, next.stampedAt())), next);
    }
    if (index >= committed || unannounced >= MOST_UNANNOUNCED) {
      announce();
    }
    return step.outcome();
  }

  public Landmark landmark() {
    return landmark;
  }

  /** Passes a committed entry that is the log's own, such as the one that begins a term. */
  public void skip(long index) {
    publisher.skip(index);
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
