package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.bytes.Format;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.condition.OS;

/** Runs a range of seeds and prints each that fails: {@code Seeds FIRST COUNT}. */
final class Seeds {
  private static final Pattern NUMBER = Pattern.compile("[0-9]+");

  /**
   * Simulated time can wait, unlike that of the real clusters beside it. Their background work runs
   * at the highest niceness, so on Linux only the idle class is below it.
   */
  private static final List<String> YIELDING =
      OS.LINUX.isCurrentOs() ? List.of("chrt", "--idle", "0") : List.of("nice", "-n", "19");

  /** What some runs came to. It is the last line that a JVM prints. */
  record Totals(long seeds, long failed, long deltas, long reads, long readingCold) {
    static final Totals NONE = new Totals(0, 0, 0, 0, 0);

    static Totals parse(String line) {
      assertThat(line).startsWith("Totals");
      long[] numbers =
          NUMBER.matcher(line).results().mapToLong(it -> Long.parseLong(it.group())).toArray();
      return new Totals(numbers[0], numbers[1], numbers[2], numbers[3], numbers[4]);
    }

    Totals plus(Totals other) {
      return new Totals(
          seeds + other.seeds,
          failed + other.failed,
          deltas + other.deltas,
          reads + other.reads,
          readingCold + other.readingCold);
    }
  }

  private Seeds() {}

  static void main(String[] arguments) {
    Format.adopt(Format.CURRENT, "a simulation"); // As every JVM that JUnit starts does.
    long first = Long.parseLong(arguments[0]);
    Totals totals =
        LongStream.range(first, first + Long.parseLong(arguments[1]))
            .mapToObj(Seeds::run)
            .reduce(Totals.NONE, Totals::plus);
    System.out.println(totals);
    System.exit(totals.failed == 0 ? 0 : 1);
  }

  /** Shares seeds among JVMs like this one, since each can run only one world at a time. */
  static Totals runInJvms(long first, long count, int jvms, Path folder)
      throws IOException, InterruptedException {
    List<Process> running = new ArrayList<>();
    for (int i = 0; i < jvms; i++) {
      long from = count * i / jvms;
      List<String> command = new ArrayList<>(YIELDING);
      command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
      command.add("-XX:+UseSerialGC");
      command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
      command.addAll(
          List.of("-Xmx1g", "-cp", System.getProperty("java.class.path"), Seeds.class.getName()));
      command.addAll(
          List.of(Long.toString(first + from), Long.toString(count * (i + 1) / jvms - from)));
      running.add(
          new ProcessBuilder(command)
              .redirectErrorStream(true)
              .redirectOutput(folder.resolve("jvm" + i).toFile())
              .start());
    }
    Totals totals = Totals.NONE;
    for (int i = 0; i < jvms; i++) {
      boolean passed = running.get(i).waitFor() == 0;
      List<String> output = Files.readAllLines(folder.resolve("jvm" + i));
      if (!passed) {
        output.forEach(System.out::println);
      }
      totals = totals.plus(Totals.parse(output.getLast()));
    }
    return totals;
  }

  private static Totals run(long seed) {
    try {
      Simulation.Summary run = Simulation.run(seed, Plant.NONE);
      return new Totals(1, 0, run.deltas(), run.reads(), run.coldBytesRead() > 0 ? 1 : 0);
    } catch (AssertionError e) {
      e.printStackTrace(System.out);
      return new Totals(1, 1, 0, 0, 0);
    }
  }
}
