package io.isochron.torture.faults;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/** Cuts nodes' power, so that they lose what they had not synced. */
public final class PowerSupply implements AutoCloseable {
  private final Rig rig;
  private final Map<String, DiskImage> disks = new ConcurrentSkipListMap<>();
  private final Thread onExit = new Thread(this::unmount);
  private boolean hasLostWrites;

  public PowerSupply(Rig rig) {
    this.rig = rig;
    Runtime.getRuntime().addShutdownHook(onExit);
  }

  /** Before any node has started, gives each a {@link DiskImage}. */
  public void mountDisks() {
    rig.nodes().forEach(node -> disks.put(node, new DiskImage(rig.dataFolder(node))));
  }

  private DiskImage disk(String node) {
    return requireNonNull(disks.get(node));
  }

  /** Stops running nodes in one instant, and leaves them dead. */
  public void cut(List<String> nodes) {
    rig.pauseTogether(nodes);
    nodes.parallelStream().forEach(node -> disk(node).cutPower());
    nodes.forEach(rig::kill);
    hasLostWrites |=
        nodes.parallelStream().map(node -> disk(node).restorePower()).toList().contains(true);
    rig.note("cut the power of " + nodes);
  }

  /** Whether any cut has been seen to lose a write that was not synced. */
  public boolean hasLostWrites() {
    return hasLostWrites;
  }

  /** Leaves {@link #hasLostWrites} to the cuts that follow. */
  public void forgetLostWrites() {
    hasLostWrites = false;
  }

  /** Copies a running node's disk, as a snapshot of its volume would. */
  public void save(String node) {
    rig.pause(node);
    disk(node).save();
    rig.resume(node);
  }

  /** Gives a dead node the disk that was saved. */
  public void rollBack(String node) {
    disk(node).rollBack();
    rig.note("rolled back the disk of " + node);
  }

  private void unmount() {
    disks.values().forEach(DiskImage::close);
  }

  /** Nodes that still run keep their disks until they end. */
  @Override
  public void close() {
    unmount();
    Runtime.getRuntime().removeShutdownHook(onExit);
  }
}
