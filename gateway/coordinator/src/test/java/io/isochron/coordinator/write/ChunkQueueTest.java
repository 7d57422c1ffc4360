package io.isochron.coordinator.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.Node;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.StageCalls;
import io.isochron.rpc.Method;
import io.isochron.rpc.Network;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A gateway's bulk bytes over one link with a queue of any length, in simulated time. */
class ChunkQueueTest {
  private static final int MESSAGE_BYTES = StageCalls.MESSAGE_BYTES;
  private static final long MILLI = 1_000_000;

  /** Everything that the gateway sends waits in one queue. The node "paused" never answers. */
  private static final class Link implements Network {
    private final Scheduler clock;
    private final long megabytesASecond;
    private final long roundTrip;
    private final List<Long> waits = new ArrayList<>();
    private long freeAt;

    Link(Scheduler clock, long megabytesASecond, long roundTrip) {
      this.clock = clock;
      this.megabytesASecond = megabytesASecond;
      this.roundTrip = roundTrip;
    }

    @Override
    @SuppressWarnings("unchecked") // Only chunks and echoes are sent.
    public <Q, R> CompletableFuture<R> call(
        String address, Method<Q, R> method, Q request, Duration timeout) {
      long now = clock.nanoTime();
      freeAt = Math.max(freeAt, now);
      if (method.equals(StageCalls.STAGE)) {
        waits.add(freeAt - now);
        freeAt += MESSAGE_BYTES * 1000L / megabytesASecond;
      }
      CompletableFuture<R> reply = new CompletableFuture<>();
      if (!address.equals("paused")) {
        R answer =
            (R) (method.equals(StageCalls.STAGE) ? new StageCalls.Stored(0) : new Boot(address, 1));
        clock.after(Duration.ofNanos(freeAt - now + roundTrip), () -> reply.complete(answer));
      }
      return reply;
    }

    @Override
    public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
      throw new UnsupportedOperationException();
    }
  }

  @Test
  void aLinkOfAnySpeedAndLengthIsKeptBusyWithAShortQueue() {
    for (int[] link : new int[][] {{35, 3}, {245, 2}, {1200, 1}, {245, 40}}) {
      simulate(
          clock -> {
            Link wire = new Link(clock, link[0], link[1] * MILLI);
            ChunkQueue window = queue(wire, clock);
            long began = clock.nanoTime();
            int messages = 4 * link[0];
            List<CompletableFuture<Done>> flushes =
                Stream.of("a", "b", "c", "d").map(node -> flush(window, node, messages)).toList();
            flushes.forEach(Futures::join);
            long ideal = 4L * messages * MESSAGE_BYTES * 1000 / link[0];
            assertThat(clock.nanoTime() - began).as("%d MB/s", link[0]).isLessThan(ideal * 3 / 2);
            Collections.sort(wire.waits);
            assertThat(wire.waits.get(wire.waits.size() * 9 / 10))
                .as("%d MB/s", link[0])
                .isLessThan(60 * MILLI);
          });
    }
  }

  @Test
  void neitherALargeWriteNorAPausedNodeHoldsUpASmallerWriteForLong() {
    simulate(
        clock -> {
          ChunkQueue window = queue(new Link(clock, 35, 3 * MILLI), clock);
          var _ = flush(window, "paused", 1000);
          CompletableFuture<Done> large = flush(window, "a", 1000);
          clock.sleep(Duration.ofSeconds(1));
          assertThat(window.isHoldingBack("a")).isTrue();
          assertThat(window.isHoldingBack("paused")).isFalse();
          CompletableFuture<Done> smaller = flush(window, "a", 4);
          clock.sleep(Duration.ofMillis(150));
          assertThat(smaller).isCompleted();
          assertThat(large).isNotDone();
        });
  }

  @Test
  void aMachineThatAloneIsSlowIsKnownAndTakesNoneOfTheOthersWindow() {
    simulate(
        clock -> {
          Link wire = new Link(clock, 245, 2 * MILLI);
          List<Node> machines =
              Stream.of("a", "b", "paused").map(it -> Node.of(it, "row", it, it)).toList();
          WirePace pace = new WirePace(wire, clock, () -> machines, () -> false);
          ChunkQueue window = new ChunkQueue(new Peers(null, wire, clock), pace);
          Futures.join(flush(window, "a", 500));
          assertThat(machines.stream().filter(pace::lags).map(Node::name))
              .containsExactly("paused");
          var _ = flush(window, "paused", 1000);
          CompletableFuture<Done> others = flush(window, "b", 50);
          clock.sleep(Duration.ofMillis(150));
          assertThat(others).isCompleted();
        });
  }

  private static ChunkQueue queue(Link wire, Scheduler clock) {
    List<Node> machines = List.of(Node.of("a", "row", "a", "a"));
    return new ChunkQueue(
        new Peers(null, wire, clock), new WirePace(wire, clock, () -> machines, () -> true));
  }

  private static CompletableFuture<Done> flush(ChunkQueue window, String node, int messages) {
    return CompletableFuture.allOf(
            LongStream.range(0, messages)
                .mapToObj(
                    i ->
                        window.send(
                            Node.of(node, "row", node, node),
                            new StageCalls.Chunks(1, List.of()),
                            MESSAGE_BYTES,
                            i * MESSAGE_BYTES))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> Done.DONE);
  }

  private static void simulate(Consumer<Scheduler> body) {
    new SimWorld(1).run(Duration.ofMinutes(1), body);
  }
}
