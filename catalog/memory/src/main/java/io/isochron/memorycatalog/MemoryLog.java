package io.isochron.memorycatalog;

import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Outcome;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.member.CatalogServer;
import io.isochron.catalog.member.Previews;
import io.isochron.catalog.member.Replica;
import io.isochron.catalog.member.ReplicatedLog;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.wire.Beacon;
import io.isochron.catalog.wire.ProbeReply;
import io.isochron.catalog.wire.Replicated;
import io.isochron.core.bytes.Format;
import io.isochron.core.disk.Disk;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Network;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReentrantLock;

/** A log of one member that keeps nothing, for a node's rehearsal and for tests. Thread-safe. */
public final class MemoryLog implements ReplicatedLog {
  private final ProbeReply.Electorate voters;
  private final Replica replica;
  private final int version;
  private final Scheduler scheduler;
  private final ReentrantLock lock = new ReentrantLock();
  private volatile long index;

  private MemoryLog(String name, Replica replica, Scheduler scheduler, int version) {
    this.version = version;
    voters = new ProbeReply.Electorate(1, Set.of(name), Set.of());
    this.replica = replica;
    this.scheduler = scheduler;
  }

  /** Forms a cluster of these nodes under the disk's cluster id, and serves its catalog. */
  public static MemoryLog serve(
      String name, Network network, Scheduler scheduler, Disk disk, List<Node> nodes) {
    return serve(name, network, scheduler, disk, nodes, Beacon.NONE);
  }

  /** The same with a beacon, which the caller closes. */
  public static MemoryLog serve(
      String name,
      Network network,
      Scheduler scheduler,
      Disk disk,
      List<Node> nodes,
      Beacon beacon) {
    return serve(name, network, scheduler, disk, nodes, beacon, Format.CURRENT);
  }

  /** The same for a cluster of at most this version, whatever this process writes. */
  public static MemoryLog serve(
      String name,
      Network network,
      Scheduler scheduler,
      Disk disk,
      List<Node> nodes,
      Beacon beacon,
      int version) {
    MemoryLog log = new MemoryLog(name, new Replica(disk, scheduler), scheduler, version);
    log.replica.showOn(beacon);
    log.replica.previewWith(new Previews(log, network, scheduler));
    log.apply(new Entry(scheduler.now(), new Request.Bootstrap(disk.clusterId(), nodes)))
        .accepted();
    new CatalogServer(name, log.replica, log, scheduler::now, scheduler).serve(network);
    return log;
  }

  @Override
  public CompletableFuture<Outcome> append(Entry entry) {
    return scheduler.spawn(() -> apply(entry));
  }

  private Outcome apply(Entry entry) {
    lock.lock();
    try {
      long next = index + 1;
      index = next;
      Entry logged =
          new Entry(
              entry.time(),
              entry.request(),
              entry.audited(),
              entry.term(),
              Math.min(entry.format(), version),
              entry.clocks(),
              entry.zone());
      return replica.apply(index, logged.encode());
    } finally {
      lock.unlock();
    }
  }

  @Override
  public boolean isOnDiskOf(String member, long entry) {
    return voters.current().contains(member);
  }

  @Override
  public boolean isLeader() {
    return true;
  }

  @Override
  public long term() {
    return 1;
  }

  @Override
  public ProbeReply.Lead lead(long term) {
    return new ProbeReply.Lead(index, voters);
  }

  @Override
  public Replicated replicated() {
    return new Replicated(index, voters.current().iterator().next());
  }

  @Override
  public boolean isQuietAfter(long known) {
    return known == index;
  }
}
