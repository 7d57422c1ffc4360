package io.isochron.core.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.core.bytes.Bytes;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OpenFilesTest {
  private static final int LIMIT = 128;
  private static final int FILES = 1000;

  @Test
  void aProcessKeepsFarMoreFilesOpenThanItsLimit(@TempDir Path folder) throws Exception {
    Process process =
        new ProcessBuilder(
                "bash",
                "-c",
                "ulimit -n " + LIMIT + " && exec \"$@\"",
                "limited",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Limited.class.getName(),
                folder.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  /** Runs under the limit. File i holds the number i, twice. */
  static final class Limited {
    private Limited() {}

    static void main(String[] args) throws Exception {
      Disk disk = new LocalDisk(Path.of(args[0]), new UUID(0, 1));
      Disk inner = disk.folder("inner");
      List<Disk.Output> outputs =
          IntStream.range(0, FILES).mapToObj(i -> (i < 10 ? inner : disk).create("f" + i)).toList();
      List<Disk.Input> inputs =
          IntStream.range(0, FILES).mapToObj(i -> (i < 10 ? inner : disk).open("f" + i)).toList();
      for (int i = 0; i < 2 * FILES; i++) {
        byte[] number = new byte[Integer.BYTES];
        Bytes.setInt(number, 0, i % FILES);
        outputs.get(i % FILES).append(number, 0, number.length);
      }
      outputs.getFirst().sync();
      outputs.forEach(Disk.Output::close);

      // Other threads read, and so shut and reopen files, while the names change.
      IntStream.range(0, 4)
          .parallel()
          .forEach(
              seed -> {
                if (seed == 0) {
                  disk.delete("inner");
                  disk.delete("f10");
                  disk.create("f11").close();
                  disk.rename("f12", "f13");
                  IntStream.range(20, FILES).forEach(i -> disk.rename("f" + i, "g" + i));
                }
                new SplittableRandom(seed).ints(5000, 0, FILES).forEach(i -> check(inputs, i));
              });
      IntStream.range(0, 2 * FILES).forEach(i -> check(inputs, i % FILES));

      Files.move(Path.of(args[0], "f15"), Path.of(args[0], "aside"));
      Files.move(Path.of(args[0], "f16"), Path.of(args[0], "f15"));
      assertThatThrownBy(inputs.get(15)::size).hasMessageContaining("replaced by another program");
      assertThatThrownBy(inputs.get(16)::size).hasMessageContaining("is missing");
      disk.delete("f15");
      disk.delete("f16");
      inputs.forEach(Disk.Input::close);
    }

    private static void check(List<Disk.Input> inputs, int i) {
      byte[] bytes = new byte[2 * Integer.BYTES];
      assertThat(inputs.get(i).size()).isEqualTo(bytes.length);
      inputs.get(i).read(0, bytes, 0, bytes.length);
      assertThat(List.of(Bytes.getInt(bytes, 0), Bytes.getInt(bytes, 4))).containsOnly(i);
    }
  }
}
