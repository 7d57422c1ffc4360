package io.isochron.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.run.Cores;
import io.isochron.core.run.OwnCores;
import io.netty.channel.SelectStrategy;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PollingTest {
  @Test
  void aLoopSleepsUnlessItWasAskedToPollOrHasTasks() throws Exception {
    Polling polling = new Polling();
    assertThat(polling.calculateStrategy(() -> 0, false)).isEqualTo(SelectStrategy.SELECT);
    assertThat(polling.calculateStrategy(() -> 2, true)).isEqualTo(2);

    polling.pollFor(Duration.ofDays(1));
    assertThat(polling.calculateStrategy(() -> 3, false)).isEqualTo(3);
    assertThat(polling.calculateStrategy(() -> 0, false)).isZero();
    assertThat(polling.polledNanos()).isZero();

    polling.pollFor(Duration.ZERO);
    assertThat(polling.calculateStrategy(() -> 0, false)).isEqualTo(SelectStrategy.SELECT);
  }

  @Test
  void onlyTheLoopThatWasAskedPollsAndItStillRunsTimersAndEnds() throws Exception {
    LookupLoops loops = new LookupLoops(3, Cores.UNMANAGED);
    OwnCores.Loop second = loops.pollable().get(1);
    second.pollFor(Duration.ofDays(1));

    int thread = loops.all().get(1).schedule(Cores::callingThread, 50, TimeUnit.MILLISECONDS).get();
    while (second.polledNanos() == 0) {
      Thread.sleep(1);
    }
    loops.group().shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();

    assertThat(second.thread()).isEqualTo(thread);
    assertThat(loops.pollable().getFirst().polledNanos()).isZero();
    assertThat(loops.pollable().getLast().polledNanos()).isZero();
  }
}
