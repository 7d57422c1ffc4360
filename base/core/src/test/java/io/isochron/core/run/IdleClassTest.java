package io.isochron.core.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class IdleClassTest {
  private static final int LOOP = 1;
  private static final int WRITER = 2;

  private static final class Made implements IdleClass.Threads {
    final Map<Integer, String> names = new HashMap<>(Map.of(LOOP, "net", WRITER, "write"));
    final Map<Integer, Long> ran = new HashMap<>();
    final Set<Integer> idle = new HashSet<>();
    double unused;

    @Override
    public Set<Integer> ids() {
      return names.keySet();
    }

    @Override
    public String nameOf(int thread) {
      return names.getOrDefault(thread, "");
    }

    @Override
    public long ranNanosIfRunnable(int thread) {
      return ran.getOrDefault(thread, -1L);
    }

    @Override
    public void setIdle(int thread, boolean isIdle) {
      var _ = isIdle ? idle.add(thread) : idle.remove(thread);
    }

    @Override
    public double unusedShare() {
      return unused;
    }
  }

  private final Made threads = new Made();
  private final List<String> log = new ArrayList<>();
  private final IdleClass watcher =
      new IdleClass(threads, (_, name) -> name.equals("write"), log::add);

  private void tick(int times) {
    for (int i = 0; i < times; i++) {
      watcher.tick();
    }
  }

  @Test
  void bulkThreadsStayIdleOnFullCoresWhileTheySleepOrGetOn() {
    tick(3);
    for (long ran = 1; ran < 5; ran++) {
      threads.ran.put(WRITER, ran);
      tick(1);
    }
    assertThat(threads.idle).containsExactly(WRITER);
    assertThat(log).isEmpty();
  }

  @Test
  void aStarvedThreadTakesAllOutUntilTheCoresHaveHadTimeToSpare() {
    threads.ran.put(WRITER, 7L);
    tick(2);
    assertThat(threads.idle).isEmpty();
    assertThat(log).hasSize(1);

    threads.names.put(3, "write");
    threads.idle.add(3);
    tick(3 * IdleClass.CALM_TICKS);
    assertThat(threads.idle).isEmpty();

    threads.unused = 0.5;
    tick(IdleClass.CALM_TICKS - 1);
    assertThat(threads.idle).isEmpty();
    tick(1);
    assertThat(threads.idle).containsExactlyInAnyOrder(WRITER, 3);
  }

  @Test
  void aLoopThatBeganUnderItsStartersNameAndClassLeavesIt() {
    threads.names.put(3, "write");
    tick(1);
    threads.names.put(3, "net");
    tick(1);
    assertThat(threads.idle).containsExactly(WRITER);
  }

  @Test
  void linuxShowsARealThreadAndMovesItInAndOut() throws IOException {
    assumeTrue(Linux.IS_RUNNING && OwnThreads.mayLeaveIdleClass());
    OwnThreads own = new OwnThreads(Linux.affinity());
    CompletableFuture<Integer> id = new CompletableFuture<>();
    CompletableFuture<Done> end = new CompletableFuture<>();
    Thread.ofPlatform()
        .name("sleeper")
        .start(
            () -> {
              id.complete(OwnThreads.caller());
              end.join();
            });
    try {
      assertThat(own.ids()).contains(id.join());
      assertThat(own.nameOf(id.join())).isEqualTo("sleeper");
      assertThat(own.ranNanosIfRunnable(OwnThreads.caller())).isPositive();
      assertThat(own.unusedShare()).isStrictlyBetween(0.0, 1.0);
      own.setIdle(id.join(), true);
      assertThat(classOf(id.join())).isEqualTo("5");
      own.setIdle(id.join(), false);
      assertThat(classOf(id.join())).isEqualTo("0");
    } finally {
      end.complete(Done.DONE);
    }
  }

  @Test
  void aThreadThatWantsACoreIsTakenOutThoughNoJavaThreadDoesThat() throws IOException {
    assumeTrue(Linux.IS_RUNNING && OwnThreads.mayLeaveIdleClass());
    CompletableFuture<Integer> id = new CompletableFuture<>();
    CompletableFuture<Done> end = new CompletableFuture<>();
    Runnable spin =
        () -> {
          Linux.setIdle(Linux.CALLER, true);
          id.complete(OwnThreads.caller());
          while (!end.isDone()) {
            Thread.onSpinWait();
          }
        };
    try (StallGuard guard = StallGuard.start().orElseThrow()) {
      Thread.ofPlatform().daemon().start(spin);
      id.join();
      for (int tries = 0; tries < 60 && guard.reassure(); tries++) {
        LockSupport.parkNanos(1_000_000_000);
      }
      assertThat(classOf(id.join())).isEqualTo("0");
    } finally {
      end.complete(Done.DONE);
    }
  }

  /** Only root may clear that flag, so any other user's thread would stay in its class. */
  @Test
  void aPlacedThreadKeepsItsFlagToResetOnFork() {
    assumeTrue(Linux.IS_RUNNING && OwnThreads.mayLeaveIdleClass());
    CompletableFuture<List<Integer>> flags = new CompletableFuture<>();
    Runnable placed =
        () -> {
          Cores.sparing(0, true).place(Cores.Duty.WRITE);
          int before = Linux.resetOnFork(Linux.CALLER);
          Linux.setIdle(Linux.CALLER, true);
          Linux.setIdle(Linux.CALLER, false);
          flags.complete(List.of(before, Linux.resetOnFork(Linux.CALLER)));
        };
    Thread.ofPlatform().start(placed);
    assumeTrue(flags.join().getFirst() != 0);
    assertThat(flags.join().getLast()).isNotZero();
  }

  private static String classOf(int thread) throws IOException {
    String stat = Files.readString(Path.of("/proc/self/task/" + thread + "/stat"));
    return stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[38];
  }
}
