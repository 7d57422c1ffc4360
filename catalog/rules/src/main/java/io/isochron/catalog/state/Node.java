package io.isochron.catalog.state;

import io.isochron.core.bytes.Since;
import java.util.List;

/**
 * A member of the cluster.
 *
 * @param role {@link #CATALOG}, {@link #GATEWAY} or the name of an engine
 * @param address where it answers other nodes, as {@code host:port}; empty if a recovery has given
 *     that to another node
 * @param machine nodes that share one are counted as one disk
 * @param zone machines that share one may fail together; empty if none was given
 * @param durable whether its engine keeps what it has applied; if not, its copies count as no disk
 * @param boot the log index of its latest start, or 0
 * @param up a hint, on which no promise rests
 * @param leaving its copies are being moved away, after which it is removed
 * @param spare a catalog member that stands by, with no log and no vote, to replace one that is
 *     away
 * @param newestFormat that of the release with which it last started; 0 if it has not said
 * @param suspects its outvoted copies that are not known to be fenced
 */
public record Node(
    String name,
    String role,
    String address,
    String machine,
    String zone,
    boolean durable,
    long boot,
    boolean up,
    boolean leaving,
    @Since(3) boolean spare,
    @Since(3) int newestFormat,
    @Since(4) List<Suspect> suspects) {
  public static final String CATALOG = "catalog";
  public static final String GATEWAY = "gateway";

  /** A node that has never started. */
  public static Node of(String name, String role, String address, String machine) {
    return new Node(name, role, address, machine, "", true, 0, false, false, false, 0, List.of());
  }

  public boolean isEngine() {
    return !role.equals(CATALOG) && !role.equals(GATEWAY);
  }

  /**
   * Whether point reads go through it while all is well, and so wait for it to hear of a commit.
   */
  public boolean servesPointReads() {
    return role.equals(GATEWAY) || role.equals("memory");
  }

  public Boot currentBoot() {
    return new Boot(name, boot);
  }

  public Node withRun(long newBoot, boolean isUp) {
    Copy copy = new Copy();
    copy.boot = newBoot;
    copy.up = isUp;
    return copy.made();
  }

  public Node withNewestFormat(int format) {
    Copy copy = new Copy();
    copy.newestFormat = format;
    return copy.made();
  }

  public Node inZone(String newZone) {
    Copy copy = new Copy();
    copy.zone = newZone;
    return copy.made();
  }

  public Node withDurability(boolean isDurable) {
    Copy copy = new Copy();
    copy.durable = isDurable;
    return copy.made();
  }

  public Node withoutAddress() {
    Copy copy = new Copy();
    copy.address = "";
    return copy.made();
  }

  public Node asLeaving() {
    Copy copy = new Copy();
    copy.leaving = true;
    return copy.made();
  }

  public Node asSpare(boolean isSpare) {
    Copy copy = new Copy();
    copy.spare = isSpare;
    return copy.made();
  }

  public Node withSuspects(List<Suspect> outvoted) {
    Copy copy = new Copy();
    copy.suspects = outvoted;
    return copy.made();
  }

  /** The components that can change, on their way into a new record. */
  private final class Copy {
    String address = address();
    String zone = zone();
    boolean durable = durable();
    long boot = boot();
    boolean up = up();
    boolean leaving = leaving();
    boolean spare = spare();
    int newestFormat = newestFormat();
    List<Suspect> suspects = suspects();

    Node made() {
      return new Node(
          name,
          role,
          address,
          machine,
          zone,
          durable,
          boot,
          up,
          leaving,
          spare,
          newestFormat,
          suspects);
    }
  }
}
