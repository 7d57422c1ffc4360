package io.isochron.torture.faults;

import io.isochron.torture.clients.Broken;
import io.isochron.torture.clients.Patience;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** What can be wrong with some nodes together for a while, short of their death. */
public final class Ailments {
  /** TCP's least wait before it sends a packet again. It doubles with each further loss. */
  private static final Duration RETRANSMISSION = Duration.ofMillis(200);

  private static final int MOST_LOSSES = 6;

  /** Lasts until it is closed. */
  public interface Ailment extends AutoCloseable {
    @Override
    void close();
  }

  private Ailments() {}

  /** Stops and continues some running nodes in turn. */
  public static Ailment stutter(Rig rig, List<String> nodes, int stoppedMillis, int runningMillis) {
    String pids = nodes.stream().map(it -> "" + rig.pid(it)).collect(Collectors.joining(" "));
    return repeat(
        "kill -STOP %s; sleep %s; kill -CONT %s".formatted(pids, stoppedMillis / 1e3, pids),
        runningMillis);
  }

  /** Each write to these nodes' {@link DiskImage}s waits for up to two seconds. */
  public static Ailment slowDisks(Rig rig, List<String> nodes) {
    rig.note("slow the disks of " + nodes);
    List<Ailment> all = new ArrayList<>();
    for (String node : nodes) {
      // Only the node's own image may be frozen, never the file system that holds its folder.
      all.add(
          repeat(
              "mountpoint -q %1$s && fsfreeze -f %1$s && sleep 2 && fsfreeze -u %1$s"
                  .formatted(DiskImage.quoted(rig.dataFolder(node))),
              50));
    }
    return () -> all.forEach(Ailment::close);
  }

  /** Delays what passes between some nodes and the rest, as TCP does when half is lost. */
  public static Ailment loseHalfThePackets(Rig rig, List<String> nodes) {
    Predicate<Flow> crosses = Flow.between(nodes, Rig.except(rig.nodes(), nodes));
    Switchboard.Rule rule =
        rig.switchboard()
            .impose(Switchboard.Effect.WATCH, (flow, _) -> crosses.test(flow) && delay());
    return () -> {
      rule.lift();
      Broken.unless(rule.hasFired(), "no packet was lost");
    };
  }

  /** All that passes between some nodes and the rest shares one link, of this rate each way. */
  public static Ailment narrowLink(Rig rig, List<String> nodes, long bitsPerSecond) {
    Predicate<Flow> crosses = Flow.between(nodes, Rig.except(rig.nodes(), nodes));
    AtomicLong outFreeAt = new AtomicLong(System.nanoTime());
    AtomicLong inFreeAt = new AtomicLong(System.nanoTime());
    Switchboard.Rule rule =
        rig.switchboard()
            .impose(
                Switchboard.Effect.WATCH,
                (flow, frame) -> {
                  boolean isCarried = crosses.test(flow);
                  if (isCarried) {
                    long nanos = frame.bytes().length * 8_000_000_000L / bitsPerSecond;
                    queue(nodes.contains(flow.from()) ? outFreeAt : inFreeAt, nanos);
                  }
                  return isCarried;
                });
    return () -> {
      rule.lift();
      Broken.unless(rule.hasFired(), "nothing crossed the link");
    };
  }

  private static void queue(AtomicLong freeAt, long nanos) {
    long now = System.nanoTime();
    long sentAt = freeAt.updateAndGet(free -> (free - now > 0 ? free : now) + nanos);
    Patience.sleep(Duration.ofNanos(sentAt - now));
  }

  private static boolean delay() {
    int losses = 0;
    while (losses < MOST_LOSSES && ThreadLocalRandom.current().nextBoolean()) {
      Patience.sleep(RETRANSMISSION.multipliedBy(1L << losses++));
    }
    return losses > 0;
  }

  /** A command undoes its own harm, so none is left if the test is killed. */
  private static Ailment repeat(String command, int pauseMillis) {
    AtomicBoolean isOver = new AtomicBoolean();
    CompletableFuture<Void> running =
        CompletableFuture.runAsync(
            () -> {
              while (!isOver.get()) {
                Rig.shell(command);
                Patience.sleep(Duration.ofMillis(pauseMillis));
              }
            },
            task -> Thread.ofPlatform().daemon().start(task));
    return () -> {
      isOver.set(true);
      running.join();
    };
  }
}
