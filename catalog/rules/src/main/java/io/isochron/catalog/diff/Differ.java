package io.isochron.catalog.diff;

import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.TableHistory;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Codec;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/** Writes and applies the difference between two values of one declared type. */
interface Differ {
  /** Where a difference goes. The rows of small commits are kept apart from the rest. */
  record Out(ByteSink bytes, List<byte[]> rows) {}

  record In(ByteSource bytes, Iterator<byte[]> rows) {}

  /** Returns false if the values are equal, and then the caller drops what has been written. */
  boolean write(Object before, Object after, Out out);

  /** The later value, which shares with the earlier all that did not change. */
  Object apply(Object before, In in);

  /** Keeps what has been written since {@code mark} only if the values differ. */
  default boolean writeOrUndo(Object before, Object after, Out out, int mark) {
    boolean differs = write(before, after, out);
    if (!differs) {
      out.bytes.truncate(mark);
    }
    return differs;
  }

  static Differ of(Type type) {
    if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      if (generic.getRawType() == List.class) {
        return arguments[0] == Change.class ? new PendingDiffer() : new ListDiffer(arguments[0]);
      } else if (generic.getRawType() == Map.class) {
        return new MapDiffer(generic);
      }
    }
    if (type == TableHistory.class) {
      return new HistoryDiffer();
    }
    return type instanceof Class<?> plain && plain.isRecord()
        ? RecordDiffer.of(plain)
        : new Whole(Codec.ofDeclared(type));
  }

  /** Gives the later value whole. */
  record Whole(Codec<Object> codec) implements Differ {
    @Override
    public boolean write(Object before, Object after, Out out) {
      ByteSink bytes = out.bytes;
      int from = bytes.size();
      codec.write(after, bytes);
      int to = bytes.size();
      // By their bytes, since records that hold arrays are never equal.
      codec.write(before, bytes);
      boolean same = Arrays.equals(bytes.array(), from, to, bytes.array(), to, bytes.size());
      bytes.truncate(to);
      return !same;
    }

    @Override
    public Object apply(Object before, In in) {
      return codec.read(in.bytes);
    }
  }
}
