package io.isochron.executor.fragment;

import io.isochron.core.batch.BatchCursor;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Codec;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.engine.fragment.PageCursor;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the gateway sends with the scan of each shard. Its expressions read only columns and
 * literals. {@code docs/formats/fragments.md} describes the bytes.
 *
 * @param changesAfter in {@code changes()}, the delta that the changes come after
 * @param eachDelta whether those are the changes of each delta, and not their sum
 * @param conditions over the layout's columns, tried in order
 */
public record Program(
    Layout layout,
    @Nullable Long changesAfter,
    boolean eachDelta,
    List<Expr> conditions,
    Work work,
    String zone) {
  private static final Header HEADER = new Header('Q', "program", 1);
  private static final Codec<Program> CODEC = Codec.versioned(Program.class);

  public Program(
      Layout layout, @Nullable Long changesAfter, List<Expr> conditions, Work work, String zone) {
    this(layout, changesAfter, false, conditions, work, zone);
  }

  /** This program computing its columns in key order, and no more. */
  public Program rowByRow() {
    return new Program(
        layout,
        changesAfter,
        eachDelta,
        conditions,
        new Work.Pass(work.computed(), Work.ALL),
        zone);
  }

  /** About how many bytes it takes, without making them. */
  public long byteSize() {
    return Stream.concat(conditions.stream(), work.computed().stream())
        .flatMap(ExprTrees::walk)
        .mapToLong(
            part ->
                Long.BYTES
                    + switch (part) {
                      case Expr.Literal(_, byte[] value) -> value == null ? 0L : value.length;
                      case Expr.MayBeIn in -> in.filter().length;
                      case Expr.Mapped mapped -> mapped.entries().length;
                      default -> 0L;
                    })
        .sum();
  }

  /** The bytes for each shard. */
  public IntFunction<byte[]> encoder() {
    ByteSink body = new ByteSink();
    CODEC.write(this, body);
    return shard -> {
      ByteSink out = HEADER.begin(body.size() + Short.BYTES);
      out.writeUnsigned(shard);
      out.write(body.array(), 0, body.size());
      return out.toArray();
    };
  }

  static Program decode(byte[] bytes) {
    ByteSource in = HEADER.open(bytes);
    var _ = in.readUnsigned(); // The shard.
    return CODEC.read(in);
  }

  /** Starts the program in these bytes. Closing the result closes the rows and the memory. */
  public static PageCursor run(byte[] bytes, BatchCursor source, Hold memory, Runnable check) {
    BatchCursor rows = source.onClose(memory::close);
    try {
      ByteSource in = HEADER.open(bytes);
      int shard = (int) in.readUnsigned();
      return new ShardRun(CODEC.read(in), shard, rows, memory, bytes.length, check).pages();
    } catch (IsochronException e) {
      rows.close();
      throw e;
    }
  }
}
