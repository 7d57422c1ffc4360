package io.isochron.simulation;

import io.isochron.catalog.wire.Beacon;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.core.run.MemoryFile;
import io.isochron.core.run.RisingWords;
import io.isochron.rpc.Network;
import io.isochron.testkit.sim.SimProcess;
import io.isochron.testkit.sim.SimWorld;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/**
 * Puts each catalog member on a machine with the memory node of its number, and each gateway on one
 * of those or on a fourth. A node can read only the beacons on its own machine.
 */
final class SimMachines {
  private final class Page implements RisingWords, RisingWords.Writer {
    final MemoryFile.Name name = new MemoryFile.Name(pages.size(), 0, new UUID(0, pages.size()));
    final Map<Integer, Long> words = new HashMap<>();
    final SimProcess writer;

    Page(SimProcess writer) {
      this.writer = writer;
    }

    @Override
    public long get(int word) {
      return words.getOrDefault(word, 0L);
    }

    @Override
    public boolean hasWriter() {
      return writer.isAlive() || beaconsOutliveRuns;
    }

    @Override
    public MemoryFile.Name name() {
      return name;
    }

    @Override
    public void raise(int word, long value) {
      words.merge(word, value, Math::max);
    }

    @Override
    public void close() {}
  }

  long looks;

  /** A planted bug. */
  boolean beaconsOutliveRuns;

  private final SimWorld world;
  private final Map<MemoryFile.Name, Page> pages = new HashMap<>();
  private final Map<String, String> ofGateways = new HashMap<>();

  SimMachines(SimWorld world) {
    this.world = world;
  }

  Beacon beaconOf(SimProcess member) {
    Page page = new Page(member);
    pages.put(page.name, page);
    return new Beacon(page);
  }

  Beacon.Finder finderOf(SimNode node) {
    String machine =
        node.name().startsWith("gateway")
            ? ofGateways.computeIfAbsent(node.name(), _ -> "memory-" + world.random().nextInt(1, 5))
            : node.member.machine();
    return name ->
        Optional.ofNullable(pages.get(name))
            .filter(page -> machineOf(page.writer.name()).equals(machine))
            .map(Beacon.View::new);
  }

  static String machineOf(String node) {
    return node.replace("catalog", "memory");
  }

  /** Only time may depend on where lookups are going, so any answer will do. */
  Network withLookupsToAnywhere(Network network) {
    Network counted =
        Plant.intercept(
            Network.class,
            network,
            "call",
            (call, arguments) -> {
              looks += arguments[2] instanceof CatalogMethods.Look ? 1 : 0;
              return call.get();
            });
    return Plant.intercept(
        Network.class, counted, "hasLookupFor", (_, _) -> world.random().nextBoolean());
  }
}
