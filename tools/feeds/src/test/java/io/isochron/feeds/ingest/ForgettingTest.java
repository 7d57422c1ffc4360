package io.isochron.feeds.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

/** What ingest does not know of earlier events, or has no room for, is never guessed. */
class ForgettingTest {
  private static final String NEW = "new";

  private Repeats repeats = new Repeats(false, Long.MIN_VALUE, 2);
  private long made;

  /** The mark of a row that is like all others. */
  private String sent(int run, int lsn, int millis) {
    made++;
    String value =
        "{'op':'c','after':{'n':0},'source':{'ts_ms':%d,'sequence':'[null,0]','lsn':%d},'ts_ns':%d}"
            .formatted(millis, lsn, made);
    var record =
        new ConsumerRecord<>(
            "topic", 0, made, new byte[0], value.replace('\'', '"').getBytes(UTF_8));
    record.headers().add("__debezium.context.runId", new byte[] {(byte) run});
    repeats.mark(SentEvent.of(record, new Envelope.Reader()));
    return Stream.of(Repeats.REPEAT, Repeats.MAY_REPEAT)
        .filter(it -> DebeziumDecoder.has(record, it))
        .findFirst()
        .orElse(NEW);
  }

  @Test
  void theSecondOfTwoEqualRowsIsNotTakenForARepeat() {
    assertThat(sent(1, 1, 1)).isEqualTo(NEW);
    assertThat(sent(2, 1, 1)).isEqualTo(Repeats.MAY_REPEAT);
    assertThat(sent(2, 2, 2)).isEqualTo(NEW);
    assertThat(List.of(sent(3, 1, 1), sent(3, 2, 2))).containsOnly(Repeats.REPEAT);
  }

  @Test
  void aRepeatOfAForgottenEventIsInDoubtThoughCommitsAreStampedOutOfOrder() {
    assertThat(List.of(sent(1, 1, 11), sent(1, 2, 10), sent(1, 3, 12), sent(1, 4, 13)))
        .containsOnly(NEW);
    assertThat(List.of(sent(2, 1, 11), sent(2, 2, 10), sent(2, 3, 12), sent(2, 4, 13)))
        .doesNotContain(NEW);
    assertThat(sent(2, 5, 14)).isEqualTo(NEW);
  }

  @Test
  void soIsEachEqualRowOfACopyThatKafkaMayHaveDeleted() {
    repeats = new Repeats(false, 10);
    assertThat(List.of(sent(1, 1, 10), sent(1, 1, 10))).containsOnly(Repeats.MAY_REPEAT);
    assertThat(sent(1, 2, 11)).isEqualTo(NEW);
  }

  @Test
  void aKeyThatWasInsertedLongAgoInItsTransactionMayStillHaveTwoRows() throws SQLException {
    SourceTransaction transaction = new SourceTransaction(1, 10_000);
    List<RowEvent> creates =
        IntStream.range(0, 100)
            .mapToObj(
                it ->
                    new RowEvent(
                        RowEvent.Kind.CREATE,
                        "(" + it + ")",
                        1,
                        1,
                        it,
                        0,
                        it,
                        NullArrays.NONE,
                        false))
            .toList();
    KeyUse.OldRow old =
        new KeyUse.OldRow() {
          @Override
          public boolean existed() {
            return true;
          }

          @Override
          public Line restoredBy(Line delete) {
            return delete;
          }
        };
    for (RowEvent create : creates) {
      KeyUse use = new KeyUse(old);
      transaction.put(use.take(Line.passing(0, 0).of(create)), create, use);
    }
    assertThat(transaction.mayHaveForgotten(creates.getFirst())).isTrue();
    assertThat(transaction.mayHaveForgotten(creates.getLast())).isFalse();
  }
}
