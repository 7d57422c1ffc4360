package io.isochron.executor.fragment;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Codec;
import io.isochron.core.error.SqlState;
import io.isochron.core.packed.PackedBatch;
import io.isochron.executor.rows.Rows;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Rows as the bytes of a page: a packed batch whose column ids rise with the positions. */
public final class Pages {
  private static final Header HEADER = new Header('R', "result", 1);

  /** Well within what a message may take. */
  private static final int MAX_BYTES = 48 << 20;

  private static final Codec<Failure> FAILURE = Codec.versioned(Failure.class);

  private static final int FAILS = 1;
  private static final int HAS_PLACE = 2;

  /**
   * Some rows, and then perhaps the error of the next.
   *
   * @param place if a key is cut, how many rows came before these since the last page with a last
   *     key
   */
  record Content(Rows rows, @Nullable Failure failure, @Nullable Long place) {}

  private Pages() {}

  static byte[] encode(Failure failure) {
    return encode(new Rows(0), failure);
  }

  static byte[] encode(Rows rows, @Nullable Failure failure) {
    return encode(rows, failure, null);
  }

  static byte[] encode(Rows rows, @Nullable Failure failure, @Nullable Long place) {
    if (rows.byteSize() > MAX_BYTES) {
      throw SqlState.LIMIT_EXCEEDED.error(
          "one row, or the versions of one key, take more than %d MB; select shorter values or fewer versions"
              .formatted(MAX_BYTES >> 20));
    }
    ByteSink out = HEADER.begin((int) rows.byteSize() / 2);
    out.writeByte((failure == null ? 0 : FAILS) | (place == null ? 0 : HAS_PLACE));
    if (place != null) {
      out.writeUnsigned(place);
    }
    if (failure != null) {
      FAILURE.write(failure, out);
    }
    if (rows.count() > 0) {
      PackedBatch.pack(toBatch(rows), out);
    }
    return out.toArray();
  }

  static Content decode(byte[] bytes) {
    ByteSource in = HEADER.open(bytes);
    int flags = in.readByte();
    Long place = (flags & HAS_PLACE) == 0 ? null : in.readUnsigned();
    Failure failure = (flags & FAILS) == 0 ? null : FAILURE.read(in);
    return new Content(in.remaining() == 0 ? new Rows(0) : unpack(in), failure, place);
  }

  /** The rows of a packed {@link #toBatch}. */
  public static Rows unpack(ByteSource in) {
    Batch batch = PackedBatch.wrap(in).unpack();
    return new Rows(batch.rows(), batch.vectors());
  }

  /** The rows as a batch whose vectors are in the same order. */
  public static Batch toBatch(Rows rows) {
    int[] ids = new int[rows.width()];
    Arrays.setAll(ids, i -> ColumnIds.of(i, rows.column(i) instanceof BytesVector));
    return new Batch(rows.count(), ids, rows.columns());
  }
}
