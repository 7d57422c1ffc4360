package io.isochron.catalog.client;

import io.isochron.catalog.state.Node;
import io.isochron.catalog.wire.Beacon;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.core.bytes.Format;
import io.isochron.core.run.Futures;
import io.isochron.core.run.MemoryFile;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The memory nodes that read far members' beacons for this node. Lookups wake them anyway, and a
 * look can share a lookup's packet. Only time depends on which are known. Thread-safe.
 */
final class Lookouts {
  private static final Logger LOG = LoggerFactory.getLogger(Lookouts.class);

  /** A memory node, and the run of a member that may be on its machine. */
  static final class Lookout {
    final Contact contact;
    private final MemoryFile.Name beacon;

    /** Whether it found that beacon when it was last asked. */
    private volatile boolean sees;

    private Lookout(String address, MemoryFile.Name beacon) {
      contact = new Contact(address);
      this.beacon = beacon;
    }
  }

  private final Network network;
  private final Scheduler clock;
  private final Duration timeout;
  private volatile Map<String, List<Lookout>> byMember = Map.of();

  Lookouts(Network network, Scheduler clock, Duration timeout) {
    this.network = network;
    this.clock = clock;
    this.timeout = timeout;
  }

  /** Answers other nodes' looks at the beacons on this machine. */
  static void serve(Network network, Beacon.Finder finder) {
    Beacons here = new Beacons(finder);
    network.serve(CatalogMethods.LOOK, look -> CompletableFuture.completedFuture(here.look(look)));
  }

  /** Finds those beside these witnesses. No read waits while a new one is tried. */
  void survey(List<Beacons.Witness> witnesses, Map<String, Node> nodes) {
    Map<String, List<Lookout>> found = new HashMap<>();
    for (Beacons.Witness witness : witnesses) {
      Node member = nodes.get(witness.member());
      if (member == null || witness.view() != null || Format.written() < 5) {
        continue;
      }
      List<Lookout> beside = new ArrayList<>();
      for (Node node : nodes.values()) {
        if (node.up() && node.isEngine() && node.servesPointReads() && areNear(node, member)) {
          Lookout lookout = known(witness, node.address());
          beside.add(lookout);
          if (!lookout.sees && lookout.contact.mayBeAsked()) {
            look(
                lookout,
                witness,
                Long.MAX_VALUE,
                _ -> {
                  if (lookout.sees) {
                    LOG.info("{} reads the beacon of {} for this node", node.name(), member.name());
                  }
                });
          }
        }
      }
      found.put(witness.member(), beside);
    }
    byMember = found;
  }

  private static boolean areNear(Node one, Node other) {
    int port = one.address().lastIndexOf(':');
    return one.machine().equals(other.machine())
        || (port > 0 && one.address().regionMatches(0, other.address(), 0, port + 1));
  }

  private Lookout known(Beacons.Witness witness, String address) {
    return byMember.getOrDefault(witness.member(), List.of()).stream()
        .filter(it -> it.contact.address.equals(address) && it.beacon.equals(witness.beacon()))
        .findFirst()
        .orElseGet(() -> new Lookout(address, witness.beacon()));
  }

  /**
   * A prompt one that sees this witness, if there is any.
   *
   * @param onTheWay it must be one that the caller's loop is about to send a lookup
   */
  @Nullable Lookout of(Beacons.Witness witness, long lateBefore, boolean onTheWay) {
    for (Lookout lookout : byMember.getOrDefault(witness.member(), List.of())) {
      if (lookout.sees
          && (!onTheWay || network.hasLookupFor(lookout.contact.address))
          && lookout.contact.isPrompt(lateBefore)
          && lookout.beacon.equals(witness.beacon())) {
        return lookout;
      }
    }
    return null;
  }

  /** Gives {@link Beacon.Sighting#NONE} if there is no answer. */
  void look(
      Lookout lookout, Beacons.Witness witness, long stateIndex, Consumer<Beacon.Sighting> then) {
    lookout.contact.asked(clock.nanoTime());
    Consumer<Beacon.Sighting> hear =
        seen -> {
          boolean sees = seen.term() != Beacon.Sighting.NONE.term();
          lookout.sees = sees;
          lookout.contact.heard(clock.nanoTime(), sees);
          then.accept(seen);
        };
    var look = new CatalogMethods.Look(witness.member(), witness.beacon(), stateIndex);
    Futures.when(
        network.call(lookout.contact.address, CatalogMethods.LOOK, look, timeout),
        hear,
        _ -> hear.accept(Beacon.Sighting.NONE));
  }
}
