package io.isochron.host.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.run.MemoryBudget;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MoveTurnsTest {
  @ParameterizedTest
  @CsvSource({"16, 2", "128, 2", "800, 10"})
  void aNodeMovesNoMorePiecesOfHistoryAtOnceThanItHasMemoryFor(long scanMb, long pieces) {
    ScanMemory memory = new ScanMemory(new MemoryBudget(scanMb << 21), scanMb << 20);
    Stream<ScanMemory.Share> moves = Stream.generate(memory::admitMove).limit(64);
    assertThat(moves.filter(move -> move.awaitTurn().isDone()).count()).isEqualTo(pieces);
  }
}
