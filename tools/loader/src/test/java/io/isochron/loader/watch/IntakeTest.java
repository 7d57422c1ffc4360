package io.isochron.loader.watch;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.isochron.config.TextFiles;
import io.isochron.core.run.FolderNotices;
import io.isochron.loader.input.Dialect;
import io.isochron.loader.input.Folder;
import io.isochron.loader.load.Load;
import java.io.IOException;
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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Against a ledger that commits each label once, as a cluster does. */
@EnabledOnOs(OS.LINUX)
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
  private FolderNotices notices;
  private boolean assumesWhole;
  private Event whileLoading = () -> {};
  private Event afterCommit = () -> {};

  @BeforeEach
  void makeFolder() throws IOException {
    folder = Files.createDirectory(root.resolve("in"));
    notices = FolderNotices.of(folder).orElseThrow();
  }

  @AfterEach
  void stopListening() {
    notices.close();
  }

  private void restart() {
    notices.close();
    notices = FolderNotices.of(folder).orElseThrow();
  }

  private Intake intake(Load load) {
    return new Intake(folder, load, this::save, new Renames(folder, notices::take), assumesWhole);
  }

  private long save(Load load, Runnable beforeCommit) throws SQLException {
    String content =
        load.files().stream()
            .flatMap(it -> Folder.files(List.of(it), _ -> {}).stream())
            .map(TextFiles::read)
            .collect(Collectors.joining("+"));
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
    return intake(options).step();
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

  private void mark(String name) throws IOException {
    Files.createFile(folder.resolve(name + ".done"));
  }

  private Intake.Outcome unproven(String name) {
    return new Intake.Unproven(folder.resolve(name), folder.resolve(name + ".done"));
  }

  @Test
  void whatWaitsIsLoadedByNameAndAFolderAsOne() throws IOException {
    deliver("3.csv", "c");
    deliver("1.csv", "a");
    Files.createDirectory(folder.resolve("2"));
    for (String name : List.of("2/y", "2/x", "2/_SUCCESS", "2/.x.crc", ".0", "_0", "0.csv.tmp")) {
      deliver(name, name);
    }
    mark("2");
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
  void aFileThatGrowsWhileItIsReadIsSetAside() throws IOException {
    deliver("1", "a");
    whileLoading = () -> Files.writeString(folder.resolve("_loading/1"), "b", APPEND);
    drain();
    assertThat(folder.resolve("_failed/1.error")).content().contains("was written to after");
    assertThat(ledger).isEmpty();
  }

  @Test
  void whatIsWrittenInPlaceHoldsBackLaterOnesUntilItIsMarkedOrRenamed() throws IOException {
    Path file = Files.createFile(folder.resolve("1"));
    deliver("3", "c");
    for (String more : List.of("", "half\n", "rest")) {
      Files.writeString(file, more, APPEND);
      assertThat(drain()).isEqualTo(unproven("1"));
    }
    Path several = Files.createDirectory(folder.resolve("2"));
    deliver("2/_SUCCESS", ""); // As rsync copies it, before the parts.
    mark("1");
    assertThat(drain()).isEqualTo(unproven("2"));
    deliver("2/x", "b");
    Files.move(Files.move(several, folder.resolve(".2")), several);
    assertThat(drain()).isEqualTo(new Intake.Idle());
    assertThat(ledger.values()).containsExactly("half\nrest", "b", "c");
    assertThat(folder.resolve("1.done")).doesNotExist();
  }

  @Test
  void halfOfAFileThatWasNeverSeenToGrowIsNotSaved() throws IOException {
    Path file = Files.writeString(folder.resolve("1"), "half");
    restart();
    assertThat(step()).isEqualTo(unproven("1"));
    Files.setLastModifiedTime(file, FileTime.fromMillis(0)); // The times of a renamed file.
    restart();
    assertThat(step()).isEqualTo(unproven("1"));
    assumesWhole = true;
    assertThat(step()).isInstanceOf(Intake.Saved.class);
  }

  @Test
  void aRenameCountsAfterARestartUnlessTheFileHasChanged() throws IOException {
    List.of("1", "2", "3").forEach(name -> assertDoesNotThrow(() -> deliver(name, name)));
    step();
    Files.writeString(folder.resolve("3"), "half", APPEND);
    restart();
    assertThat(drain()).isEqualTo(unproven("3"));
    assertThat(ledger.values()).containsExactly("1", "2");
  }

  @Test
  void aRenameSaysNothingOfWhatIsWrittenUnderThatNameLater() throws IOException {
    deliver("1", "a");
    Files.writeString(folder.resolve("1"), "half");
    assertThat(step()).isEqualTo(unproven("1"));
    deliver("1", "a");
    drain();
    deliver("2", "b");
    step();
    assertThat(folder.resolve(".isochron-renamed").toFile().list()).containsExactly("2");
  }

  @Test
  void aWriteWhoseNoticeWasLostInAnOverflowIsNotTakenForARename() throws IOException {
    deliver("1", "a");
    Path noise = Files.createFile(folder.resolve(".noise"));
    int kept =
        Integer.parseInt(
            Files.readAllLines(Path.of("/proc/sys/fs/inotify/max_queued_events")).getFirst());
    for (int i = 0; i < kept / 4 + 1; i++) {
      Files.move(Files.move(noise, folder.resolve(".other")), noise);
    }
    Files.writeString(folder.resolve("1"), "half");
    assertThat(step()).isEqualTo(unproven("1"));
    deliver("1", "whole");
    assertThat(step()).isInstanceOf(Intake.Saved.class);
  }

  @Test
  void aMarkerCountsOnlyIfItIsEmptyAndNoOlderThanTheLastWrite() throws IOException {
    mark("1");
    Files.setLastModifiedTime(folder.resolve("1.done"), FileTime.fromMillis(0));
    assertThat(step()).isEqualTo(new Intake.Idle());
    Files.writeString(folder.resolve("1"), "half");
    assertThat(step()).isEqualTo(unproven("1"));
    deliver("1.done", "rows");
    assertThat(step()).isEqualTo(unproven("1"));
    Files.delete(folder.resolve("1"));
    drain();
    assertThat(ledger.values()).containsExactly("rows");
  }

  @Test
  void aMarkerThatComesAfterItsDeliveryWasTakenIsDeleted() throws IOException {
    deliver("1", "a");
    drain();
    mark("1");
    mark("2");
    drain();
    assertThat(folder.resolve("1.done")).doesNotExist();
    assertThat(folder.resolve("2.done")).exists();

    Files.writeString(folder.resolve("1"), "a");
    mark("1");
    assertThat(step()).isEqualTo(new Intake.Saved("1", 0));
  }

  @Test
  void aParquetFileNeedsOnlyItsEnd() throws IOException {
    Path file = Files.createFile(folder.resolve("1"));
    for (String more : List.of("PAR1", "pages, footer", "PAR")) {
      Files.writeString(file, more, APPEND);
      assertThat(step()).isEqualTo(unproven("1"));
    }
    Files.writeString(file, "1", APPEND);
    assertThat(step()).isInstanceOf(Intake.Saved.class);
  }

  @Test
  void aBadDeliveryOfAnyNameCanBeMendedOrGivenUp() throws IOException {
    String longest = "2".repeat(255);
    deliver("1.error", "bad");
    deliver(longest, "bad");
    Files.createDirectory(folder.resolve("3"));
    deliver("3/b.csv.part", "half");
    mark("3");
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
  void aPartitionedFolderIsOneDeltaAndAWriteDeepInItVoidsItsRename() throws IOException {
    for (String name : List.of("1", "2")) {
      Path day = Files.createDirectories(root.resolve("job/day=5"));
      Files.writeString(day.resolve("part"), name);
      Files.move(day.getParent(), folder.resolve(name));
    }
    step();
    Files.writeString(folder.resolve("2/day=5/part"), "half", APPEND);
    assertThat(step()).isEqualTo(unproven("2"));
    assertThat(ledger.values()).containsExactly("1");
  }

  @Test
  void neitherAnUnfinishedJobNorAnEmptyReplacementIsLoaded() throws IOException {
    options = new Load("t", List.of(), Dialect.of(true), null, Duration.ZERO, 0, true, 0);
    Files.createDirectories(folder.resolve("2/day=5"));
    mark("2");
    assertThat(step()).isInstanceOf(Intake.SetAside.class);
    Files.createDirectories(folder.resolve("1/_temporary"));
    mark("1");
    assertThat(step()).isInstanceOf(Intake.SetAside.class);
    Files.createDirectory(folder.resolve("0"));
    mark("0");
    assertThat(step()).isInstanceOf(Intake.SetAside.class);
    assertThat(ledger).isEmpty();
  }

  @Test
  void aFolderKeepsToItsTableAndHasLabelsOfItsOwn() throws IOException {
    deliver("1", "a");
    drain();
    assertThatThrownBy(intake(Load.of("u", List.of()))::state).hasMessageContaining("table \"t\"");
    Files.writeString(folder.resolve(".isochron-watch"), "x", APPEND);
    assertThatThrownBy(intake(options)::state).hasMessageContaining("damaged");

    folder = Files.createDirectory(root.resolve("second"));
    restart();
    deliver("1", "b");
    drain();
    assertThat(ledger.values()).containsExactly("a", "b");
  }
}
