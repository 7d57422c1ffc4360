package io.isochron.simulation;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.Node;
import io.isochron.coordinator.history.Archiver;
import io.isochron.coordinator.read.Progress;
import io.isochron.coordinator.read.Reads;
import io.isochron.coordinator.write.Writes;
import io.isochron.engine.EngineProvider;
import io.isochron.engine.column.ColumnProvider;
import io.isochron.gateway.activity.Connections;
import io.isochron.gateway.traffic.Traffic;
import io.isochron.nodeapi.Peers;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.sim.SimProcess;
import java.time.Duration;
import java.util.ServiceLoader;
import java.util.function.UnaryOperator;

/** One node of a simulated cluster: its disk, and its present run if it has one. */
final class SimNode {
  /** The role of a real server, for which the row engine stands in. */
  static final String SERVER = "postgres";

  final Node member;
  final SimDisk disk;

  /** Segments here are small, so some nodes give all a locator, and the others those in use. */
  private final long surelyLocatedRows;

  private final boolean isCramped;

  SimProcess process;
  Runnable freeMemory = () -> {};
  boolean paused;
  Duration clockError = Duration.ZERO;

  /** It has been asked to join or to leave, so it may not be a member. */
  boolean mayBeOutside;

  /** Set once a gateway's run has started. */
  Gateway gateway;

  /** What a session on one run of a gateway works with. */
  record Gateway(
      SimProcess process,
      Catalog catalog,
      Peers peers,
      Writes writes,
      Reads reads,
      Progress progress,
      Archiver archiver,
      Traffic traffic,
      Connections connections) {}

  SimNode(String role, int number, long seed) {
    this(role, number, "", seed);
  }

  SimNode(String role, int number, String zone, long seed) {
    this(role, number, zone, seed, UnaryOperator.identity());
  }

  SimNode(String role, int number, String zone, long seed, UnaryOperator<String> machineOf) {
    String name = role + "-" + number;
    member = Node.of(name, role, name, machineOf.apply(name)).inZone(zone);
    disk = new SimDisk(seed);
    isCramped = seed % 3 == 0;
    surelyLocatedRows = seed % 2 == 0 ? 1 : Long.MAX_VALUE;
  }

  String name() {
    return member.name();
  }

  /** Some memory nodes are too small for their copies, and keep only the rows in use. */
  long engineBytes() {
    return member.role().equals("memory") && isCramped ? 24 << 10 : 256 << 20;
  }

  EngineProvider engine() {
    if (member.role().equals("column")) {
      return new ColumnProvider(1, surelyLocatedRows);
    }
    return ServiceLoader.load(EngineProvider.class).stream()
        .map(ServiceLoader.Provider::get)
        .filter(it -> it.name().equals(member.role().equals(SERVER) ? "row" : member.role()))
        .findFirst()
        .orElseThrow();
  }

  /** Sets the machine's clock wrong by this much, for this run and for later ones. */
  void setClockError(Duration error) {
    process.stepClock(error.minus(clockError));
    clockError = error;
  }

  boolean isAlive() {
    return process != null && process.isAlive();
  }

  void crash(SimDisk.Crash kind) {
    if (process != null) {
      process.kill();
      freeMemory.run();
    }
    disk.crash(kind);
  }
}
