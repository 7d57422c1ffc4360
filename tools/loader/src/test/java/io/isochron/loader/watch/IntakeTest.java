package io.isochron.loader.watch;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.isochron.config.TextFiles;
import io.isochron.loader.input.Dialect;
import io.isochron.loader.load.Load;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Against a ledger that commits each label once, as a cluster does. */
class IntakeTest {
  private interface Event {
    void happen() throws IOException, SQLException;
  }

  private static final class Crash extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  @TempDir Path root;
  private Path folder;
  private Load options = Load.of("t", List.of());
  private final Map<String, String> ledger = new LinkedHashMap<>();
  private boolean seesWriters = true;
  private final UnseenWriters unseen = new UnseenWriters(_ -> seesWriters);
  private Event whileLoading = () -> {};
  private Event afterCommit = () -> {};

  @BeforeEach
  void makeFolder() throws IOException {
    folder = Files.createDirectory(root.resolve("in"));
  }

  private long save(Load load, Runnable beforeCommit) throws SQLException {
    String content = load.files().stream().map(TextFiles::read).collect(Collectors.joining("+"));
    try {
      if (!ledger.containsKey(load.label())) {
        whileLoading.happen();
        if (content.contains("bad")) {
          throw new SQLException(load.files().getFirst() + ", line 1: bad", "22P02");
        }
        beforeCommit.run();
        ledger.put(load.label(), content);
        afterCommit.happen();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (!content.equals(ledger.get(load.label()))) {
      throw new SQLException("committed with other input", "23505");
    }
    return List.copyOf(ledger.keySet()).indexOf(load.label());
  }

  /** Each step is a new process's first. */
  private Intake.Outcome step() throws IOException {
    return new Intake(folder, options, this::save, () -> {}, unseen).step();
  }

  private Intake.Outcome drain() throws IOException {
    Intake.Outcome outcome;
    do {
      outcome = step();
    } while (outcome instanceof Intake.Saved || outcome instanceof Intake.SetAside);
    return outcome;
  }

  private void deliver(String name, String content) throws IOException {
    Path file = Files.writeString(root.resolve("new"), content);
    Files.move(file, folder.resolve(name), StandardCopyOption.ATOMIC_MOVE);
  }

  @Test
  void whatWaitsIsLoadedByNameAndAFolderAsOne() throws IOException {
    deliver("3.csv", "c");
    deliver("1.csv", "a");
    Files.createDirectory(folder.resolve("2"));
    for (String name : List.of("2/y", "2/x", "2/_SUCCESS", "2/.x.crc", ".0", "_0", "0.csv.tmp")) {
      deliver(name, name);
    }
    assertThat(drain()).isEqualTo(new Intake.Idle());
    assertThat(ledger.values()).containsExactly("a", "2/x+2/y", "c");
    assertThat(folder.resolve("_loaded").toFile().list())
        .containsExactlyInAnyOrder("1.csv", "2", "3.csv");
  }

  @Test
  void crashesAndLostAnswersNeitherRepeatNorReorderNorLoseAFile() throws IOException {
    long seed = Long.getLong("seed", new Random().nextLong());
    Random random = new Random(seed);
    whileLoading =
        afterCommit =
            () -> {
              switch (random.nextInt(5)) {
                case 0 -> throw new Crash();
                case 1 -> throw new SQLException("the outcome is unknown", "40003");
                default -> {}
              }
            };
    List<String> names = IntStream.range(100, 130).mapToObj(String::valueOf).toList();
    List<String> unsent = new ArrayList<>(names);
    for (boolean idle = false; !idle || !unsent.isEmpty(); ) {
      while (!unsent.isEmpty() && random.nextBoolean()) {
        deliver(unsent.getFirst(), unsent.removeFirst());
      }
      try {
        idle = step() instanceof Intake.Idle;
      } catch (Crash crash) {
        idle = false;
      }
    }
    assertThat(ledger.values()).as("-Dseed=%d", seed).containsExactlyElementsOf(names);
  }

  @Test
  void aBadFileHoldsBackLaterOnesUntilItIsMendedOrGivenUp() throws IOException {
    for (String name : List.of("1", "2 bad", "3", "4 bad", "5")) {
      deliver(name.substring(0, 1), name);
    }
    assertThat(drain()).isEqualTo(new Intake.HeldBack(folder.resolve("_failed/2.error")));
    assertThat(folder.resolve("_failed/2.error")).content().startsWith("2, line 1: bad");
    deliver("2", "still bad");
    assertThat(drain()).isInstanceOf(Intake.HeldBack.class);
    assertThat(folder.resolve("_failed/2.~1~")).hasContent("2 bad");

    deliver("2", "mended");
    assertThat(drain()).isEqualTo(new Intake.HeldBack(folder.resolve("_failed/4.error")));
    Files.delete(folder.resolve("_failed/4.error"));
    drain();
    assertThat(ledger.values()).containsExactly("1", "mended", "3", "5");
  }

  @Test
  void aLateFileIsSetAsideAndARepeatedOneIsNotLoadedAgain() throws IOException {
    deliver("2", "b");
    deliver("3", "c");
    drain();
    deliver("2", "b");
    assertThat(step()).isEqualTo(new Intake.Saved("2", 0));
    deliver("3", "other");
    assertThat(step()).isInstanceOf(Intake.SetAside.class);
    deliver("25", "late");
    step();
    assertThat(folder.resolve("_failed/25.error")).content().contains("after 3 was loaded");
    assertThat(ledger.values()).containsExactly("b", "c");
  }

  @Test
  void aFileThatArrivesAfterACrashCannotPassOneThatWasSaved() throws IOException {
    afterCommit =
        () -> {
          throw new Crash();
        };
    deliver("2", "b");
    assertThatThrownBy(this::step).isInstanceOf(Crash.class);
    deliver("1", "a");
    drain();
    assertThat(ledger.values()).containsExactly("b");
    assertThat(folder.resolve("_failed/1")).exists();
  }

  @Test
  void aFileThatReplacesTheOneInHandIsNotTakenForLoaded() throws IOException {
    deliver("1", "a");
    whileLoading = () -> deliver("1", "other");
    drain();
    assertThat(folder.resolve("_loaded/1")).hasContent("a");
    assertThat(folder.resolve("_failed/1")).hasContent("other");
  }

  @Test
  void aFileThatGrowsIsSavedOnlyOnceItHasStopped() throws IOException {
    deliver("1", "a");
    whileLoading = () -> Files.writeString(folder.resolve("_loading/1"), "b", APPEND);
    assertThat(step()).isInstanceOf(Intake.Delayed.class);
    whileLoading = () -> {};
    drain();
    assertThat(ledger.values()).containsExactly("ab");
  }

  @Test
  void onlyAFileThatWasNeverRenamedIsWaitedFor() throws IOException {
    List<String> pauses = new ArrayList<>();
    Intake intake = new Intake(folder, options, this::save, () -> pauses.add("pause"), unseen);
    deliver("1", "a");
    Files.setLastModifiedTime(folder.resolve("1"), FileTime.fromMillis(0));
    intake.step();
    assertThat(pauses).isEmpty();
    Files.writeString(folder.resolve("2"), "b");
    intake.step();
    assertThat(pauses).hasSize(1);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void whatIsWrittenInPlaceWaitsForItsWriter() throws IOException {
    try (OutputStream out = Files.newOutputStream(folder.resolve("1"))) {
      assertThat(step()).isInstanceOf(Intake.Delayed.class);
      out.write('a');
      assertThat(step()).isInstanceOf(Intake.Delayed.class);
    }
    Files.createDirectory(folder.resolve("2"));
    assertThat(drain()).isInstanceOf(Intake.Delayed.class);
    deliver("2/x", "b");
    drain();
    assertThat(ledger.values()).containsExactly("a", "b");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void whatAnotherUserWritesInPlaceWaitsUntilItIsRenamed() throws Exception {
    seesWriters = false;
    try (var _ = unseen.listenTo(folder)) {
      deliver("1", "a");
      Path file = Files.writeString(folder.resolve("2"), "half");
      while (!unseen.mayStillWrite(new Delivery(file))) {
        Thread.sleep(1);
      }
      assertThat(drain()).isInstanceOf(Intake.Delayed.class);
      Files.writeString(file, " and half", APPEND);
      assertThat(drain()).isInstanceOf(Intake.Delayed.class);
      while (new Delivery(file).mayBeWrittenInPlace()) {
        Files.move(Files.move(file, folder.resolve(".2")), file);
      }
      drain();
    }
    assertThat(ledger.values()).containsExactly("a", "half and half");
  }

  @Test
  void whatAnotherMachineWasSeenToWriteInPlaceIsNotSavedWhileItPauses() throws IOException {
    seesWriters = false;
    Path file = Files.writeString(folder.resolve("1"), "a");
    Runnable writeMore = () -> assertDoesNotThrow(() -> Files.writeString(file, "b", APPEND));
    new Intake(folder, options, this::save, writeMore, unseen).step();
    assertThat(step()).isInstanceOf(Intake.Delayed.class);
  }

  @Test
  @ExpectedToFail(
      value = "it has the times of a file that was renamed as soon as it was written",
      withExceptions = AssertionError.class)
  void halfOfAFileThatWasNeverSeenToGrowIsNotSaved() throws IOException {
    seesWriters = false;
    Files.writeString(folder.resolve("1"), "half");
    assertThat(step()).isInstanceOf(Intake.Delayed.class);
  }

  @Test
  void aFileThatGrowsAfterItWasSavedStopsTheOthersThoughAnotherLoaderSavedIt() throws IOException {
    Files.writeString(folder.resolve("1"), "a");
    step();
    Files.writeString(folder.resolve("_loaded/1"), "b", APPEND);
    deliver("2", "c");
    assertThat(step()).isInstanceOf(Intake.SetAside.class);
    assertThat(folder.resolve("_failed/1.error")).content().contains("has grown");
    assertThat(step()).isInstanceOf(Intake.HeldBack.class);
  }

  @Test
  void aBadDeliveryOfAnyNameCanBeMendedOrGivenUp() throws IOException {
    String longest = "2".repeat(255);
    deliver("1.error", "bad");
    deliver(longest, "bad");
    Files.createDirectory(folder.resolve("3"));
    deliver("3/b.csv.part", "half");
    deliver("4", "d");
    Files.delete(((Intake.HeldBack) drain()).error());
    assertThat(drain()).isInstanceOf(Intake.HeldBack.class);
    deliver(longest, "mended");
    Files.delete(((Intake.HeldBack) drain()).error());
    drain();
    assertThat(ledger.values()).containsExactly("mended", "d");
  }

  @Test
  void theClustersTroubleSetsNothingAside() throws IOException {
    deliver("1", "a");
    for (String state : List.of("08006", "42P01", "42501", "53100", "55P03", "28P01", "2200H")) {
      whileLoading =
          () -> {
            throw new SQLException("trouble", state);
          };
      assertThat(step()).isInstanceOf(Intake.Delayed.class);
    }
    assertThat(folder.resolve("_failed")).doesNotExist();
  }

  @Test
  void neitherNestedFoldersNorAnEmptyReplacementAreLoaded() throws IOException {
    options = new Load("t", List.of(), Dialect.of(true), null, Duration.ZERO, 0, true, 0);
    Files.createDirectories(folder.resolve("2/day=5"));
    assertThat(step()).isInstanceOf(Intake.SetAside.class);
    Files.createDirectories(folder.resolve("1/_temporary"));
    assertThat(step()).isInstanceOf(Intake.SetAside.class);
    assertThat(ledger).isEmpty();
  }

  @Test
  void aFolderKeepsToItsTableAndHasLabelsOfItsOwn() throws IOException {
    deliver("1", "a");
    drain();
    assertThatThrownBy(
            new Intake(folder, Load.of("u", List.of()), this::save, () -> {}, unseen)::state)
        .hasMessageContaining("table \"t\"");
    Files.writeString(folder.resolve(".isochron-watch"), "x", APPEND);
    assertThatThrownBy(new Intake(folder, options, this::save, () -> {}, unseen)::state)
        .hasMessageContaining("damaged");

    folder = Files.createDirectory(root.resolve("second"));
    deliver("1", "b");
    drain();
    assertThat(ledger.values()).containsExactly("a", "b");
  }
}
