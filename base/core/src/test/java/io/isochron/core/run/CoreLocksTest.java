package io.isochron.core.run;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoreLocksTest {
  /** Another node, which takes two cores and gives one back. */
  static final class Claimer {
    private Claimer() {}

    public static void main(String[] arguments) throws IOException {
      CoreLocks locks = new CoreLocks(Path.of(arguments[0]));
      boolean tookBoth = locks.take(3) && locks.take(4);
      locks.giveUp(4);
      System.out.println(tookBoth);
      var _ = System.in.read();
      locks.giveUp(3);
    }
  }

  @Test
  void aClaimIsSeenByOthersUntilItsProcessDies(@TempDir Path folder) throws Exception {
    CoreLocks locks = new CoreLocks(folder);
    Process other =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Claimer.class.getName(),
                folder.toString())
            .start();
    try {
      assertThat(other.inputReader().readLine()).isEqualTo("true");
      assertThat(locks.isTaken(3)).isTrue();
      assertThat(locks.take(3)).isFalse();
      assertThat(locks.isTaken(4)).isFalse();
    } finally {
      other.destroyForcibly().waitFor();
    }

    assertThat(locks.isTaken(3)).isFalse();
    assertThat(locks.take(3)).isTrue();
    assertThat(locks.isTaken(3)).isTrue();
  }

  @Test
  void aLockThatTheSystemRefusesLeavesTheCoreShared(@TempDir Path folder) throws IOException {
    FileChannel file = FileChannel.open(folder.resolve("claims"), CREATE, READ, WRITE);
    CoreLocks locks = new CoreLocks(file);
    assertThat(locks.take(0)).isTrue();
    file.close();

    locks.giveUp(0);
    assertThat(locks.take(1)).isFalse();
    assertThat(locks.isTaken(0)).isFalse();
  }
}
