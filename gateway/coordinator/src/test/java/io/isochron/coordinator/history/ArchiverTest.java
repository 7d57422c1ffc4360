package io.isochron.coordinator.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.TableHistory;
import io.isochron.core.bytes.Codec;
import io.isochron.core.schema.Schema;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ArchiverTest {
  private static final long LAST = 1_000_000;
  private static final Table TABLE =
      new Table(
          1,
          "t",
          List.of(new Table.Columns(1, new Schema(List.of(), List.of()), List.of())),
          List.of("row"),
          0,
          LAST,
          0,
          TableHistory.whole(null, null),
          List.of());

  /** Every second delta changes the table. */
  private static long stepEnd(long after, long horizon, long rowsEach) {
    return Archiver.step(
            TABLE,
            after,
            horizon,
            50_000_000,
            from ->
                LongStream.rangeClosed(from + 1, Math.min(horizon, from + 1000))
                    .mapToObj(
                        delta ->
                            new DeltaRecord(
                                delta,
                                Instant.EPOCH,
                                delta,
                                null,
                                "ada",
                                List.of(delta % 2 == 0 ? "t" : "other"),
                                rowsEach,
                                null,
                                DeltaRecord.WRITE))
                    .toList())
        .through();
  }

  @Test
  void aCrashLosesOneStepHoweverSmallTheDeltasAre() {
    assertThat(stepEnd(100, LAST, 1000)).isEqualTo(100_100);
    assertThat(stepEnd(100, LAST, 10_000_000)).isEqualTo(110);
    assertThat(stepEnd(100, LAST, 3_000_000_000L)).isEqualTo(102);
  }

  @Test
  void theLastStepEndsAtTheHorizon() {
    assertThat(stepEnd(100, 5001, 1000)).isEqualTo(5001);
    assertThat(stepEnd(LAST - 10, 2 * LAST, 1)).isEqualTo(2 * LAST);
  }

  @Test
  void aDeltaThatReplacesThreeBillionRowsIsRecordedInEntriesThatTheLogTakes() {
    byte[] key = new byte[64];
    List<ColdFile> files =
        IntStream.range(0, 30_000)
            .mapToObj(
                n ->
                    new ColdFile(
                        "%080d".formatted(n),
                        0,
                        1,
                        1,
                        0,
                        new ColdFile.Extent(0, 1, 0),
                        key,
                        key,
                        1,
                        false))
            .toList();

    List<Command> entries =
        Archiver.entries(new Command.Archive(1, 0, new ColdRange(0, 9, files)), 7);

    List<ColdFile> listed = new ArrayList<>();
    for (Command entry : entries) {
      Command.ArchivePart part = (Command.ArchivePart) entry;
      assertThat(Codec.of(Command.class).encode(entry).length).isLessThan(1 << 20);
      assertThat(part.before()).isEqualTo(listed.size());
      listed.addAll(part.part().range().files());
      assertThat(part.isLast()).isEqualTo(listed.size() == files.size());
    }
    assertThat(listed).isEqualTo(files);
  }
}
