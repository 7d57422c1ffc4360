package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.state.Node;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * A gateway stops hearing the members, and so has only their beacons. Before it gives those up,
 * members restart, stall or change their leader, and another gateway commits. Random faults seldom
 * fit all of that into the two seconds.
 */
class DeafGatewayTest {
  private static final long FIRST = Long.getLong("simulation.first", 1);
  private static final long SEEDS = Long.getLong("simulation.seeds", 10);
  private static final int ROUNDS = 8;
  private static final String STALE = "a read after a commit";

  @Test
  void noBeaconProvesAStateThatIsStale() {
    assertThat(play(_ -> {})).as("reads proven by beacons alone").isGreaterThan(SEEDS);
  }

  @Test
  void aBeaconThatOutlivesItsRunIsCaught() {
    assertThatThrownBy(() -> play(cluster -> cluster.machines.beaconsOutliveRuns = true))
        .hasMessageContaining(STALE);
  }

  private static long play(Consumer<SimCluster> plant) {
    return LongStream.range(FIRST, FIRST + SEEDS).map(seed -> new Run(seed, plant).play()).sum();
  }

  private static final class Run {
    private final long seed;
    private final SimWorld world;
    private final SplittableRandom random;
    private final SimCluster cluster;
    private final List<SimNode> members;
    private final SimNode reader;
    private final SimNode writer;
    private SqlClient sql;
    private Scheduler clock;
    private int value;
    private long deafReads;

    Run(long seed, Consumer<SimCluster> plant) {
      this.seed = seed;
      world = new SimWorld(seed);
      random = world.random();
      cluster = new SimCluster(world, Plant.NONE, 0, new SimMachines(world));
      plant.accept(cluster);
      members = cluster.withRole(it -> it.role().equals(Node.CATALOG));
      List<SimNode> gateways = cluster.withRole(it -> it.role().equals(Node.GATEWAY));
      reader = gateways.getFirst();
      writer = gateways.getLast();
    }

    long play() {
      world.run(
          Duration.ofMinutes(10),
          clock -> {
            this.clock = clock;
            cluster.nodes.forEach(cluster::start);
            RetryingTask.repeat(clock, "heartbeats", Duration.ofMillis(50), cluster.log::tick);
            sql = new SqlClient(new Sessions(cluster, clock, new Ledger()));
            sql.run("SET max_wait = '1min'; CREATE TABLE t (k INTEGER PRIMARY KEY, v INTEGER)");
            clock.sleep(Duration.ofSeconds(2));
            write();
            for (int round = 0; round < ROUNDS; round++) {
              playRound();
            }
          });
      return deafReads;
    }

    private void playRound() {
      for (int reads = random.nextInt(30, 45); reads > 0; reads--) {
        read();
        clock.sleep(Duration.ofMillis(80));
      }
      for (SimNode member : members) {
        cluster.network.cut(member.name(), reader.name());
      }
      deafReads += read() ? 1 : 0;
      SimNode stalled = strike();
      write();
      if (stalled != null) {
        stalled.process.resume();
      }
      read();
      cluster.network.heal();
      members.forEach(member -> cluster.log.cutOff(member.name(), false));
    }

    /** Returns the member that it has paused, if any. */
    private SimNode strike() {
      SimNode spared = members.get(random.nextInt(members.size()));
      int fate = random.nextInt(4);
      for (SimNode member : members) {
        if ((member != spared || fate == 0) && random.nextInt(4) > 0) {
          member.crash(SimDisk.Crash.PROCESS);
          cluster.start(member);
        }
      }
      cluster.log.cutOff(spared.name(), fate == 1);
      if (fate == 2) {
        spared.process.pause();
      }
      clock.sleep(Duration.ofMillis(5));
      if (random.nextBoolean()) {
        cluster.log.elect();
      }
      return fate == 2 ? spared : null;
    }

    private void write() {
      value++;
      sql.runOn(writer, "SET max_wait = '1min'; UPSERT INTO t VALUES (1, %d)".formatted(value));
    }

    /** False if it is refused. */
    private boolean read() {
      String query = "SELECT v FROM t" + (random.nextInt(4) == 0 ? "" : " WHERE k = 1");
      try {
        assertThat(sql.runOn(reader, "SET max_wait = '300ms'; " + query))
            .as("seed %d: %s", seed, STALE)
            .containsExactly(String.valueOf(value));
        return true;
      } catch (IsochronException e) {
        assertThat(e.state()).isEqualTo(SqlState.UNAVAILABLE);
        return false;
      }
    }
  }
}
