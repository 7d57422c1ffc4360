package io.isochron.rpc;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.run.Cores;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LookupLoopsTest {
  private final long[] worked = new long[3];
  private final LoopDemand demand = new LoopDemand(3, loop -> worked[loop], 0);
  private long now;

  private int loopsAfter(int spans, double... shares) {
    int loops = 0;
    for (int span = 0; span < spans; span++) {
      now += LoopDemand.SPAN_NANOS;
      for (int i = 0; i < shares.length; i++) {
        worked[i] += (long) (shares[i] * LoopDemand.SPAN_NANOS);
      }
      loops = demand.loopsAt(now);
    }
    return loops;
  }

  @Test
  void aLoopIsAddedAtOnceWhenOneIsFullAndGivenUpOnlyAfterACalm() {
    assertThat(loopsAfter(100, 0.7)).isEqualTo(1);
    assertThat(loopsAfter(1, 0.9)).isEqualTo(2);
    assertThat(loopsAfter(100, 0.5, 0.5)).isEqualTo(2);
    assertThat(loopsAfter(100, 1, 1, 1)).isEqualTo(3);
    assertThat(loopsAfter(5, 0.1, 0.1, 0.1)).isEqualTo(3);
    assertThat(loopsAfter(20, 0.1, 0.1, 0.1)).isEqualTo(1);
  }

  @Test
  void aLoadThatIsCheaperOnOneLoopGoesBackToOneAfterABurst() {
    assertThat(loopsAfter(1, 0.9)).isEqualTo(2);
    assertThat(loopsAfter(21, 0.43, 0.43)).isEqualTo(1);
  }

  @Test
  void aLoadThatProvesTooMuchForOneLoopIsSeldomTriedThere() {
    int loops = 1;
    int tries = 0;
    for (int span = 0; span < 2400; span++) {
      tries += loops == 1 ? 1 : 0;
      loops = loops == 1 ? loopsAfter(1, 0.85) : loopsAfter(1, 0.43, 0.43);
    }
    assertThat(tries).isBetween(2, 8);
  }

  private static Collection<Long> spread(List<LookupLoops.Seat> seats) {
    return seats.stream().collect(groupingBy(LookupLoops.Seat::loop, counting())).values();
  }

  @Test
  void theConnectionsThatReadAreSpreadOverTheLoopsInUseHoweverManyAreIdle() {
    LookupLoops loops = new LookupLoops(4, Cores.UNMANAGED);
    try {
      AtomicInteger wanted = new AtomicInteger(1);
      loops.follow(_ -> wanted.get());
      List<LookupLoops.Seat> all = Stream.generate(loops::join).limit(100).toList();
      assertThat(spread(all)).containsExactly(100L);
      List<LookupLoops.Seat> reading = all.subList(0, 6);
      for (int count : List.of(2, 3, 1)) {
        wanted.set(count);
        while (spread(reading).size() != count) {
          LockSupport.parkNanos(1_000_000);
        }
        assertThat(spread(reading)).containsOnly(6L / count);
      }
    } finally {
      loops.group().shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
  }
}
