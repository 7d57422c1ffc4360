package io.isochron.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.isochron.core.batch.Vector;
import io.isochron.core.run.MemoryBudget;
import io.isochron.core.schema.DataType;
import io.isochron.pgvalues.ValueFormat;
import io.isochron.pgvalues.ValueFormats;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class PortalTest {
  private static final int COLUMNS = 300;

  static Stream<Arguments> values() {
    DataType numerics = DataType.arrayOf(DataType.NUMERIC);
    return Stream.of(
        arguments(DataType.NUMERIC, "12345.67", true),
        arguments(DataType.NUMERIC, "1e3000", false),
        arguments(DataType.NUMERIC, "1e-16000", false),
        arguments(numerics, "{1.5,NULL,2}", true),
        arguments(numerics, "{1.5,NULL,1e3000}", false),
        arguments(DataType.character(1000), "x", true),
        arguments(DataType.character(10_000), "x", false),
        arguments(DataType.TEXT, "x", true),
        arguments(DataType.TEXT, "x".repeat(10_000), false));
  }

  @ParameterizedTest(name = "{index}: {0}")
  @MethodSource("values")
  void theLoopLeavesARowThatIsSlowToWriteToAnotherThread(
      DataType type, String text, boolean isQuick) {
    ValueFormat asText = ValueFormats.text(type, ZoneOffset.UTC);
    Vector value = type.newVector(1);
    asText.parse(text.getBytes(UTF_8), 0, text.length(), value);
    List<ResultColumn> columns = nCopies(COLUMNS, new ResultColumn("c", type));
    for (ValueFormat format : List.of(asText, ValueFormats.binary(type))) {
      Result.Rows rows =
          new Result.Rows(columns, RowSource.of(1, nCopies(COLUMNS, value).toArray(Vector[]::new)));
      Portal portal =
          new Portal(
              () -> CompletableFuture.completedFuture(rows),
              columns,
              FormatCodes.TEXT,
              _ -> {},
              () -> false,
              MemoryBudget.unlimited().hold(""));
      portal.open(rows, ResultFormats.Row.of(nCopies(COLUMNS, format).toArray(ValueFormat[]::new)));
      Replies replies = new Replies();

      assertThat(portal.fetchOnLoop(9, replies)).isEqualTo(isQuick ? 1 : 0);
      assertThat(replies.isEmpty()).isNotEqualTo(isQuick);
      assertThat(portal.fetch(9, replies, () -> {})).isEqualTo(isQuick ? 0 : 1);
    }
  }
}
