package io.isochron.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.schema.DataType;
import io.isochron.executor.rows.RowCursor;
import io.isochron.pgwire.ResultColumn;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TableCheckTest {
  private static final List<ResultColumn> SHARD_COLUMNS =
      Stream.of(DataType.INTEGER, DataType.BIGINT, DataType.TEXT)
          .map(type -> new ResultColumn("", type))
          .toList();

  private final TableCheck check = new TableCheck(64);

  @Test
  void eachShardHasItsOwnOddOneOut() {
    answer("row", "ff".repeat(16), "02", "03");
    answer("column", "ff".repeat(16), "0b", "03");
    answer("memory", "ff".repeat(16), "02");
    answer("analytic", "ff".repeat(16), "02", "03");
    assertThat(check.rows(9).getFirst()).containsExactly("row", 9L, 3L, "0".repeat(31) + "4", true);
    assertThat(check.rows(9)).extracting(List::getLast).containsExactly(true, false, false, true);
    assertThat(check.warning("t"))
        .hasMessageEndingWith("shards [1], odd one out: column; shards [2], odd one out: memory");
  }

  @Test
  void aTieBlamesNobodyAndClearsNobody() {
    answer("row", "01", "02");
    assertThat(check.warning("t")).isNull();
    answer("column", "02", "01");
    assertThat(check.rows(9)).extracting(List::getLast).containsExactly(false, false);
    assertThat(check.warning("t")).hasMessageContaining("shards [0, 1], no majority");
  }

  @Test
  void enginesThatShareStorageCodeAreOneVote() {
    answer("row", "01");
    answer("memory", "01");
    answer("column", "02");
    assertThat(check.rows(9)).extracting(List::getLast).containsOnly(false);
    assertThat(check.warning("t")).hasMessageContaining("no majority");
  }

  @Test
  void aCopyWithNoVoteMakesNoMajority() {
    answer("row", "01", "01");
    answer("memory", "01", "02");
    answer("column", "01", "01");
    answer("analytic", "02", "01");
    check.limitVotes((engine, _) -> !engine.equals("column"));
    assertThat(check.warning("t"))
        .hasMessageContaining("shards [0], no majority")
        .hasMessageContaining("shards [1], odd one out: memory");
  }

  private void answer(String engine, String... checksums) {
    check.add(
        engine,
        TableCheck.byShard(
            RowCursor.of(
                Cells.rows(
                    SHARD_COLUMNS,
                    IntStream.range(0, checksums.length)
                        .mapToObj(shard -> Cells.row(shard, 1, checksums[shard]))
                        .toList()))));
  }
}
