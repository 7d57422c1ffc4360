package io.isochron.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.Node;
import io.isochron.client.Operator;
import io.isochron.config.ClusterConfig;
import io.isochron.config.ConfigFile;
import io.isochron.core.run.Done;
import io.isochron.rpc.Address;
import io.isochron.rpc.NettyNetwork;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class RetryingCallsTest {
  private static final int FILES = 6;

  @Test
  void aNodeWhoseDiskIsSlowIsSentOnlyAFewFilesAtOnce(@TempDir Path folder) throws Exception {
    ConfigFile file = ConfigFile.in(folder);
    file.write(ClusterConfig.local(20_000, Map.of()));
    file.secrets().generate();
    AtomicInteger arrived = new AtomicInteger();
    CompletableFuture<Done> disk = new CompletableFuture<>();
    try (Operator operator = new Operator(file);
        NettyNetwork network =
            new NettyNetwork(file.secrets().credentials("row-1", false), 1, 1, _ -> {})) {
      network.serve(
          BackupMethods.DELIVER,
          delivery -> {
            if (delivery.bytes().length == 0) {
              return CompletableFuture.completedFuture(Done.DONE);
            }
            arrived.incrementAndGet();
            return disk;
          });
      String address = "127.0.0.1:" + network.listen(new Address("127.0.0.1", 0));
      Node node = Node.of("row-1", "row", address, "row-1");
      RetryingCalls calls = new RetryingCalls(operator);
      Runnable sendEmpty =
          () -> operator.call(address, BackupMethods.DELIVER, delivery(0), Duration.ofMinutes(1));
      sendEmpty.run();

      Runnable send = () -> calls.call(node, BackupMethods.DELIVER, delivery(12 << 20));
      List<Thread> senders =
          Stream.generate(() -> Thread.ofPlatform().start(send)).limit(FILES).toList();
      while (arrived.get() < 3
          || !senders.stream().allMatch(it -> it.getState() == Thread.State.WAITING)) {
        Operator.pause();
      }
      sendEmpty.run(); // It follows all that has been sent.

      assertThat(arrived).hasValue(3);
      disk.complete(Done.DONE);
      for (Thread sender : senders) {
        sender.join();
      }
      assertThat(arrived).hasValue(FILES);
    }
  }

  private static BackupMethods.Delivery delivery(int bytes) {
    return new BackupMethods.Delivery(new UUID(1, 2), null, "file", new byte[bytes]);
  }
}
