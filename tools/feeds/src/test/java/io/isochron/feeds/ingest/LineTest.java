package io.isochron.feeds.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LineTest {
  @Test
  void aRowThatMustNotBeLateFollowsADeleteOfItsKey() {
    Line row = Line.passing(0, 0).writing("id, note, sys_op", "10,\"a,0\n\",0\n".getBytes(UTF_8));
    assertThat(row.afterDelete().csv())
        .asString(UTF_8)
        .isEqualTo("10,\"a,0\n\",1\n10,\"a,0\n\",0\n");
  }
}
