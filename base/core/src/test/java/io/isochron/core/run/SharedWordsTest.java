package io.isochron.core.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
@Timeout(120)
class SharedWordsTest {
  /** Shares a word until it is killed. */
  static final class Child {
    public static void main(String[] arguments) throws IOException {
      SharedWords.Writer writer = SharedWords.Writer.create().orElseThrow();
      writer.raise(1, 42);
      System.out.println("words " + writer.name().descriptor() + " " + writer.name().id());
      var _ = System.in.read();
    }
  }

  @Test
  void wordsOnlyRiseAndHaveNoWriterOnceClosed() {
    SharedWords.Writer writer = SharedWords.Writer.create().orElseThrow();
    RisingWords words = SharedWords.open(writer.name()).orElseThrow();
    writer.raise(2, 7);
    writer.raise(2, 5);
    assertThat(words.get(2)).isEqualTo(7);
    assertThat(words.hasWriter()).isTrue();
    writer.close();
    assertThat(words.hasWriter()).isFalse();
    assertThat(SharedWords.open(writer.name())).isEmpty();
  }

  @Test
  void aNameFromAnotherMachineOpensNothingThoughItsNumbersMatch() {
    try (SharedWords.Writer writer = SharedWords.Writer.create().orElseThrow()) {
      MemoryFile.Name here = writer.name();
      assertThat(
              SharedWords.open(
                  new MemoryFile.Name(here.process(), here.descriptor(), UUID.randomUUID())))
          .isEmpty();
    }
  }

  @Test
  void aProcessThatIsKilledLeavesWordsWithNoWriter() throws Exception {
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                Child.class.getName())
            .start();
    try {
      String[] said =
          child
              .inputReader(UTF_8)
              .lines()
              .filter(line -> line.startsWith("words "))
              .findFirst()
              .orElseThrow()
              .split(" ", -1);
      RisingWords words =
          SharedWords.open(
                  new MemoryFile.Name(
                      child.pid(), Integer.parseInt(said[1]), UUID.fromString(said[2])))
              .orElseThrow();
      assertThat(words.get(1)).isEqualTo(42);
      assertThat(words.hasWriter()).isTrue();
      child.toHandle().destroyForcibly();
      child.waitFor();
      assertThat(words.hasWriter()).isFalse();
    } finally {
      child.destroyForcibly();
    }
  }
}
