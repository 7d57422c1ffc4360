package io.isochron.executor.aggregate;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.rows.Rows;
import io.isochron.pgvalues.ValueFormat;
import io.isochron.pgvalues.ValueFormats;
import java.time.ZoneOffset;

/**
 * {@code json_agg} and its kin, which join the texts of their items and put brackets round them.
 */
final class JoinedJson implements Accumulator {
  private final Joined items = new Joined();
  private final ValueFormat format;
  private final boolean isObject;

  JoinedJson(AggregateCall call) {
    format = ValueFormats.text(call.type(), ZoneOffset.UTC);
    isObject = call.name().contains("object");
  }

  @Override
  public void grow(int groups) {
    items.grow(groups);
  }

  @Override
  public void add(int[] groups, Rows arguments, int from, int to) {
    items.add(groups, arguments, from, to);
  }

  @Override
  public void appendResult(int group, Vector out) {
    BytesVector joined = new BytesVector(1);
    items.appendResult(group, joined);
    if (joined.isNull(0)) {
      out.appendNull();
      return;
    }
    ByteSink text = new ByteSink();
    text.write((isObject ? "{ " : "[").getBytes(UTF_8));
    text.write(joined.data(), 0, joined.length(0));
    text.write((isObject ? " }" : "]").getBytes(UTF_8));
    format.parse(text.array(), 0, text.size(), out);
  }

  @Override
  public long byteSize() {
    return 3 * items.byteSize();
  }
}
