package io.isochron.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.error.SqlState;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class HistoryReadTest {
  @Test
  void aReadThatHasGivenTruncatedVersionsFailsRatherThanMixTwoFloors() {
    Rows megabyte = new Rows(1, BytesVector.of(new byte[1 << 20]));
    Queue<Rows> early = new ArrayDeque<>(List.of(megabyte));
    RuntimeException gone = SqlState.HISTORY_GONE.error("truncated");
    RowCursor overtaken =
        () -> {
          if (early.isEmpty()) {
            throw gone;
          }
          return early.remove();
        };
    Queue<RowCursor> starts = new ArrayDeque<>(List.of(overtaken, RowCursor.of(megabyte)));
    HistoryRead read = new HistoryRead(starts::remove, () -> true);

    assertThat(read.next()).isSameAs(megabyte);
    assertThatThrownBy(read::next).isSameAs(gone);
  }
}
