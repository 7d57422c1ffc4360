package io.isochron.catalog.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.Command;
import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.machine.Rules;
import io.isochron.catalog.state.AuditEvent;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaGaps;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.EventRecord;
import io.isochron.core.disk.Disk;
import io.isochron.rpc.Method;
import io.isochron.testkit.sim.SimDisk;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HistoryTest {
  private static final int SEGMENT = 300;
  private static final List<DeltaRecord> DELTAS =
      LongStream.rangeClosed(1, 1000).mapToObj(HistoryTest::delta).toList();

  private static final List<EventRecord> EVENTS =
      LongStream.rangeClosed(1, 200)
          .mapToObj(
              n ->
                  new EventRecord(
                      n, Instant.ofEpochSecond(n), n, "ada", AuditEvent.of("grant", "t", "" + n)))
          .toList();

  private final SimDisk disk = new SimDisk(1);
  private final History history = new History(disk.mount(), SEGMENT);

  private static DeltaRecord delta(long number) {
    return new DeltaRecord(
        number,
        Instant.ofEpochSecond(10 * number),
        2 * number,
        number % 3 == 0 ? null : "label-" + number,
        "ada",
        List.of("orders"),
        number,
        null,
        DeltaRecord.WRITE);
  }

  private static void assertAnswersEverything(History history) {
    for (DeltaRecord delta : DELTAS) {
      int before = (int) delta.delta() - 1;
      assertThat(history.after(before, 7))
          .isEqualTo(DELTAS.subList(before, Math.min(before + 7, DELTAS.size())));
      assertThat(history.labelled("label-" + delta.delta()))
          .isEqualTo(Optional.of(delta).filter(it -> it.label() != null));
      assertThat(history.lastBy(delta.committedAt())).contains(delta);
      assertThat(history.lastBy(delta.committedAt().plusSeconds(9))).contains(delta);
    }
    assertThat(history.after(-5, Integer.MAX_VALUE)).isEqualTo(DELTAS);
    assertThat(history.after(1000, 5)).isEmpty();
    assertThat(history.lastBy(Instant.ofEpochSecond(9))).isEmpty();
  }

  @Test
  void definitionsOfAnySizeAreFoundByTheirEventsAndFetchedWithTheirFiles() {
    Function<EventRecord, byte[]> of =
        event ->
            ("e" + event.number())
                .repeat((int) (event.number() % 4 * event.number() * 40))
                .getBytes(UTF_8);
    EVENTS.forEach(event -> history.addDefinitions(event, of.apply(event)));
    History.Image image = history.spill();
    History fetched = new History(new SimDisk(2).mount(), SEGMENT);
    fetched.restore(image, history::contents);
    assertThat(image.definitionSegments()).isPositive();
    EVENTS.forEach(
        event -> assertThat(fetched.definitionsOf(event.number())).isEqualTo(of.apply(event)));
  }

  @Test
  void deltasAreFoundOnBothSidesOfSkippedNumbers() {
    long next = 1L << 51;
    List<DeltaRecord> deltas = new ArrayList<>(DELTAS.subList(0, 450));
    for (long number = next; number < next + 500; number++) {
      deltas.add(
          new DeltaRecord(
              number, Instant.EPOCH, 0, "at " + number, "ada", List.of(), 0, null, null));
    }
    history.skip(DeltaGaps.NONE.plus(new DeltaGaps.Gap(450, 450, next, Instant.EPOCH, null)));
    deltas.forEach(history::add);
    history.spill();

    assertThat(history.after(0, Integer.MAX_VALUE)).isEqualTo(deltas);
    for (long skipped : List.of(450L, 451L, next - 1)) {
      assertThat(history.after(skipped, 2)).isEqualTo(deltas.subList(450, 452));
    }
    for (DeltaRecord delta : deltas.subList(450, 950)) {
      assertThat(history.oneMessageAfter(delta.delta() - 1, 1)).containsExactly(delta);
      assertThat(history.labelled(delta.label())).contains(delta);
    }
  }

  @Test
  void spillingChangesNoAnswerAndKeepsOldDeltasOutOfSnapshots() {
    DELTAS.forEach(history::add);
    assertAnswersEverything(history);
    assertThat(history.spill().recent()).hasSize(100);
    assertAnswersEverything(history);
    assertThat(disk.openFiles()).isZero();
  }

  @Test
  void spilledFilesSurviveAPowerLossAndOnlyADamagedOneIsFetched() {
    History whole = new History(new SimDisk(2).mount(), SEGMENT);
    for (History each : List.of(history, whole)) {
      DELTAS.forEach(each::add);
      EVENTS.forEach(each::add);
    }
    History.Image image = history.spill();
    assertThat(image.recentEvents()).hasSizeLessThan(SEGMENT / 10);
    disk.powerLoss();
    disk.flipBit("deltas-1");
    disk.flipBit("events-2");

    List<String> fetched = new ArrayList<>();
    History restored = new History(disk.mount(), SEGMENT);
    restored.restore(
        image,
        (file, from) -> {
          fetched.add(file.toString());
          return whole.contents(file, from);
        });
    assertThat(fetched).containsExactly("deltas-1", "events-2");
    assertAnswersEverything(restored);
    assertThat(restored.eventsAfter(0, Integer.MAX_VALUE)).isEqualTo(EVENTS);
  }

  @Test
  void aFileOfTheLargestDeltasReachesAnotherMemberInMessagesThatFit() {
    List<String> tables = List.of("t".repeat(Method.MAX_MESSAGE_BYTES / 2000));
    Disk source = new SimDisk(2).mount();
    History whole = new History(source, 2048);
    for (long n = 1; n <= 2048; n++) {
      whole.add(
          new DeltaRecord(
              n, Instant.ofEpochSecond(n), n, null, "ada", tables, 1, null, DeltaRecord.WRITE));
    }
    History copy = new History(disk.mount(), 2048);
    copy.restore(
        whole.spill(),
        (file, from) -> {
          byte[] message = whole.contents(file, from);
          assertThat(message.length).isLessThan(Method.MAX_MESSAGE_BYTES / 4);
          assertThat(Arrays.equals(message, History.read(source, file, from))).isTrue();
          return message;
        });

    assertThat(copy.after(2040, 100)).hasSize(8).isEqualTo(whole.after(2040, 100));
  }

  @Test
  void labelsAreFoundThroughMergesAndAfterTheirIndexIsDamaged() {
    History small = new History(disk.mount(), 15);
    DELTAS.forEach(small::add);
    History.Image image = small.spill();
    assertAnswersEverything(small);
    assertThat(disk.files()).filteredOn(file -> file.startsWith("labels-")).hasSize(3);

    disk.flipBit("labels-0-64");
    History restored = new History(disk.mount(), 15);
    restored.restore(image, (_, _) -> new byte[0]);
    assertAnswersEverything(restored);
  }

  @Test
  void aDamagedFileStopsTheMemberRatherThanAnswerDifferently() {
    DELTAS.forEach(history::add);
    history.spill();
    disk.flipBit("deltas-0", 8 * 60);
    Command open = new Command.Open("ada", new Command.Claim(List.of(), null, "label-1", false));
    Entry entry =
        new Entry(Instant.EPOCH, new Request.Submit(new Boot("gateway-1", 1), 0, 0, open));
    assertThatThrownBy(() -> Rules.apply(CatalogState.UNFORMED, 1, entry, history))
        .hasMessageContaining("fails its checksum");
  }
}
