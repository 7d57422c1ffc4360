package io.isochron.executor.aggregate;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.executor.function.Allowance;
import io.isochron.executor.rows.Rows;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** {@code string_agg}. It follows the order of its input, so it runs in the gateway alone. */
final class Joined implements Accumulator {
  private @Nullable ByteSink[] texts = new ByteSink[0];
  private long bytes;

  @Override
  public void grow(int groups) {
    texts = Arrays.copyOf(texts, groups);
  }

  @Override
  public void add(int[] groups, Rows arguments, int from, int to) {
    for (int row = from; row < to; row++) {
      if (!arguments.column(0).isNull(row)) {
        ByteSink text = texts[groups[row]];
        if (text == null) {
          text = new ByteSink(16);
          texts[groups[row]] = text;
        } else {
          append((BytesVector) arguments.column(1), row, text);
        }
        append((BytesVector) arguments.column(0), row, text);
      }
    }
  }

  private void append(BytesVector strings, int row, ByteSink text) {
    Allowance.checkSize((long) text.size() + strings.length(row));
    text.write(strings.data(), strings.start(row), strings.length(row));
    bytes += strings.length(row);
  }

  @Override
  public void appendResult(int group, Vector out) {
    ByteSink text = texts[group];
    if (text == null) {
      out.appendNull();
    } else {
      ((BytesVector) out).append(text.array(), 0, text.size());
    }
  }

  @Override
  public long byteSize() {
    return 2 * bytes + 64L * texts.length;
  }
}
