package io.isochron.coordinator.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.Node;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.StageCalls;
import io.isochron.rpc.Method;
import io.isochron.rpc.Network;
import io.isochron.testkit.sim.SimWorld;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Gateways that all send to all machines, each behind a link with a queue, in simulated time. */
class WirePaceTest {
  private static final int MACHINES = 8;
  private static final int MESSAGE_BYTES = StageCalls.MESSAGE_BYTES;
  private static final long MILLI = 1_000_000;
  private static final int FAST = 200;
  private static final int STREAMS = 8;
  private static final int READ_BYTES = 128 << 10;
  private static final int MOST_READS_AHEAD = 16;

  /** The first machine is the odd one out. */
  private static final class Links implements Network {
    private final Scheduler clock;
    private final int firstMegabytesASecond;
    private final LongSupplier firstDelay;
    private int othersMegabytesASecond = FAST;
    private long roundTripNanos = 3 * MILLI;
    private boolean areWritesCompeting = true;
    private final long[] freeAt = new long[MACHINES];

    Links(Scheduler clock, int firstMegabytesASecond, LongSupplier firstDelay) {
      this.clock = clock;
      this.firstMegabytesASecond = firstMegabytesASecond;
      this.firstDelay = firstDelay;
    }

    /** Equal links in one rack, with one write. */
    static Links inARack(Scheduler clock, int megabytesASecond) {
      Links links = new Links(clock, megabytesASecond, () -> clock.random().nextLong(MILLI / 2));
      links.othersMegabytesASecond = megabytesASecond;
      links.roundTripNanos = MILLI / 5;
      links.areWritesCompeting = false;
      return links;
    }

    long queueNanos(int machine) {
      return Math.max(0, freeAt[machine] - clock.nanoTime());
    }

    @Override
    @SuppressWarnings("unchecked") // Only chunks and echoes are sent.
    public <Q, R> CompletableFuture<R> call(
        String address, Method<Q, R> method, Q request, Duration timeout) {
      boolean isEcho = method.equals(HealthCalls.PING);
      R reply = (R) (isEcho ? new Boot(address, 1) : new StageCalls.Stored(0));
      return clock
          .pause(carry(Integer.parseInt(address), isEcho ? 0 : MESSAGE_BYTES))
          .thenApply(_ -> reply);
    }

    /** Returns the round trip of some bytes. */
    Duration carry(int to, long bytes) {
      long nanos =
          queueNanos(to)
              + bytes * 1000 / (to == 0 ? firstMegabytesASecond : othersMegabytesASecond);
      freeAt[to] = clock.nanoTime() + nanos;
      return Duration.ofNanos(nanos + roundTripNanos + (to == 0 ? firstDelay.getAsLong() : 0));
    }

    @Override
    public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
      throw new UnsupportedOperationException();
    }
  }

  /**
   * @param slowness the time taken, over what the first machine's link needs
   * @param waitMillis what 95 in 100 lookups to that machine would wait at most
   */
  private record Outcome(double slowness, long waitMillis) {}

  @Test
  void theSlowestLinkIsKeptBusyWithAShortQueue() {
    for (int speed : new int[] {35, 80, FAST}) {
      Outcome paced = run(speed, true, _ -> () -> 0);
      assertThat(paced.slowness).as("%d MB/s", speed).isLessThan(1.15);
      assertThat(paced.waitMillis).as("%d MB/s", speed).isLessThan(60);
    }
  }

  @Test
  void theQueueOfALoneWriteIsAsShortAsTheLinksAreFast() {
    for (int speed : new int[] {300, 1200}) {
      Outcome out = simulate(clock -> send(Links.inARack(clock, speed), true));
      Outcome in = simulate(clock -> receive(Links.inARack(clock, speed)));
      for (Outcome paced : List.of(out, in)) {
        assertThat(paced.slowness).as("%d MB/s", speed).isLessThan(1.05);
        assertThat(paced.waitMillis).as("%d MB/s", speed).isLessThan(5000 / speed + 1);
      }
    }
  }

  @Test
  void withoutEchoesTheGatewaysWindowsAddUpToALongQueue() {
    assertThat(run(80, false, _ -> () -> 0).waitMillis).isGreaterThan(150);
  }

  @Test
  void aDistantMachineOrOneThatPausesIsNotTakenForABusyOne() {
    assertThat(run(FAST, true, _ -> () -> 30 * MILLI).slowness).isLessThan(1.5);
    assertThat(
            run(FAST, true, clock -> () -> clock.random().nextInt(50) == 0 ? 40 * MILLI : 0)
                .slowness)
        .isLessThan(1.1);
  }

  @Test
  void streamsFromClientsFillTheGatewaysOwnLinkWithAShortQueue() {
    for (int speed : new int[] {35, 80, 1200}) {
      Outcome paced = simulate(clock -> receive(new Links(clock, speed, () -> 0)));
      assertThat(paced.slowness).as("%d MB/s", speed).isLessThan(1.3);
      assertThat(paced.waitMillis).as("%d MB/s", speed).isLessThan(60);
    }
  }

  @Test
  void aGatewayThatIsStarvedOfCoresDoesNotTakeThatForAQueue() {
    Outcome paced =
        simulate(
            clock -> {
              LongSupplier forACore = () -> clock.random().nextLong(60 * MILLI);
              return receive(new Links(oversleeping(clock, forACore), 80, forACore));
            });
    assertThat(paced.slowness).isLessThan(1.5);
    assertThat(paced.waitMillis).isLessThan(150);
  }

  private static Scheduler oversleeping(Scheduler clock, LongSupplier nanos) {
    return (Scheduler)
        Proxy.newProxyInstance(
            Scheduler.class.getClassLoader(),
            new Class<?>[] {Scheduler.class},
            (_, method, arguments) -> {
              if (method.getName().equals("sleep")) {
                clock.sleep(Duration.ofNanos(nanos.getAsLong()));
              }
              return method.invoke(clock, arguments);
            });
  }

  private static Outcome run(int speed, boolean echoes, Function<Scheduler, LongSupplier> delay) {
    return simulate(clock -> send(new Links(clock, speed, delay.apply(clock)), echoes));
  }

  private static Outcome simulate(Function<Scheduler, Outcome> body) {
    List<Outcome> outcome = new ArrayList<>();
    new SimWorld(1).run(Duration.ofMinutes(1), clock -> outcome.add(body.apply(clock)));
    return outcome.getFirst();
  }

  /** Five seconds' worth comes to the first machine. Each read lets a client send as much again. */
  private static Outcome receive(Links links) {
    Scheduler clock = links.clock;
    List<Node> others = Stream.of("a", "b", "c").map(it -> Node.of(it, "row", "0", it)).toList();
    WirePace pace = new WirePace(links, clock, () -> others, () -> links.areWritesCompeting);
    long reads = 5_000_000L * links.firstMegabytesASecond / READ_BYTES / STREAMS;
    Runnable stream =
        () -> {
          Deque<CompletableFuture<Done>> window = new ArrayDeque<>();
          for (long read = 0; read < reads; read++) {
            window.add(clock.pause(links.carry(0, READ_BYTES)));
            if (window.size() > Math.min(read / 4, MOST_READS_AHEAD)) {
              Futures.join(window.remove());
              Futures.join(pace.received(READ_BYTES));
            }
          }
          window.forEach(Futures::join);
        };
    return watch(
        links,
        Stream.generate(() -> clock.spawn(Futures.asSupplier(stream))).limit(STREAMS).toList());
  }

  /** Sends five seconds' worth. */
  private static Outcome send(Links links, boolean echoes) {
    Scheduler clock = links.clock;
    List<Node> nodes =
        IntStream.range(0, MACHINES)
            .mapToObj(String::valueOf)
            .map(name -> Node.of(name, "row", name, name))
            .toList();
    long messages = 5_000_000L * links.firstMegabytesASecond / MESSAGE_BYTES / MACHINES;
    List<CompletableFuture<Done>> sent = new ArrayList<>();
    for (int gateway = 0; gateway < MACHINES; gateway++) {
      WirePace pace =
          new WirePace(
              links, clock, () -> echoes ? nodes : List.of(), () -> links.areWritesCompeting);
      ChunkQueue queue = new ChunkQueue(new Peers(null, links, clock), pace);
      for (long message = 0; message < messages; message++) {
        for (int i = 0; i < MACHINES; i++) {
          sent.add(
              queue.send(
                  nodes.get((gateway + i) % MACHINES),
                  new StageCalls.Chunks(1, List.of()),
                  MESSAGE_BYTES,
                  message * MESSAGE_BYTES));
        }
      }
    }
    return watch(links, sent);
  }

  private static Outcome watch(Links links, List<CompletableFuture<Done>> sent) {
    Scheduler clock = links.clock;
    long began = clock.nanoTime();
    CompletableFuture<?> all = CompletableFuture.allOf(sent.toArray(CompletableFuture<?>[]::new));
    List<Long> waits = new ArrayList<>();
    while (!clock.awaitDone(all, Duration.ofMillis(5))) {
      waits.add(links.queueNanos(0) / MILLI);
    }
    Futures.join(all);
    Collections.sort(waits);
    return new Outcome((clock.nanoTime() - began) / 5e9, waits.get(waits.size() * 95 / 100));
  }
}
