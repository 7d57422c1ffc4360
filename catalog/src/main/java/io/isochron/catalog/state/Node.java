package io.isochron.catalog.state;

/**
 * A member of the cluster.
 *
 * @param role {@link #CATALOG}, {@link #GATEWAY} or the name of an engine
 * @param address where it answers other nodes, as {@code host:port}
 * @param machine nodes that share one are counted as one disk
 * @param zone machines that share one may fail together; empty if none was given
 * @param boot the log index of its latest start, or 0
 * @param up a hint, on which no promise rests
 * @param leaving its copies are being moved away, after which it is removed
 */
public record Node(
    String name,
    String role,
    String address,
    String machine,
    String zone,
    long boot,
    boolean up,
    boolean leaving) {
  public static final String CATALOG = "catalog";
  public static final String GATEWAY = "gateway";

  /** A node that has never started. */
  public static Node of(String name, String role, String address, String machine) {
    return new Node(name, role, address, machine, "", 0, false, false);
  }

  public boolean isEngine() {
    return !role.equals(CATALOG) && !role.equals(GATEWAY);
  }

  public Boot currentBoot() {
    return new Boot(name, boot);
  }

  public Node withRun(long newBoot, boolean isUp) {
    return new Node(name, role, address, machine, zone, newBoot, isUp, leaving);
  }

  public Node inZone(String newZone) {
    return new Node(name, role, address, machine, newZone, boot, up, leaving);
  }

  public Node asLeaving() {
    return new Node(name, role, address, machine, zone, boot, up, true);
  }
}
