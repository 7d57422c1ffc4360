package io.isochron.catalog.diff;

import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Codec;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;

/** Edits a list that keeps its length in place, and replaces the middle of any other. */
@SuppressWarnings("ReferenceEquality") // States share the parts that did not change.
final class ListDiffer implements Differ {
  private final Differ elements;
  private final Codec<Object> codec;

  ListDiffer(Type element) {
    elements = Differ.of(element);
    codec = Codec.ofDeclared(element);
  }

  @Override
  public boolean write(Object before, Object after, Out out) {
    List<?> was = (List<?>) before;
    List<?> is = (List<?>) after;
    out.bytes().writeUnsigned(is.size());
    if (was.size() == is.size()) {
      return writeEdits(was, is, out);
    }
    int most = Math.min(was.size(), is.size());
    int head = 0;
    while (head < most && isSame(was.get(head), is.get(head), out)) {
      head++;
    }
    int tail = 0;
    while (head + tail < most
        && isSame(was.get(was.size() - 1 - tail), is.get(is.size() - 1 - tail), out)) {
      tail++;
    }
    out.bytes().writeUnsigned(head);
    out.bytes().writeUnsigned(tail);
    is.subList(head, is.size() - tail).forEach(it -> codec.write(it, out.bytes()));
    return true;
  }

  private boolean writeEdits(List<?> was, List<?> is, Out out) {
    ByteSink bytes = out.bytes();
    boolean differs = false;
    for (int place = 0; place < is.size(); place++) {
      if (was.get(place) != is.get(place)) {
        int mark = bytes.size();
        bytes.writeUnsigned(place + 1L);
        differs |= elements.writeOrUndo(was.get(place), is.get(place), out, mark);
      }
    }
    bytes.writeUnsigned(0);
    return differs;
  }

  private boolean isSame(Object was, Object is, Out out) {
    int mark = out.bytes().size();
    boolean same = was == is || !elements.write(was, is, new Out(out.bytes(), new ArrayList<>()));
    out.bytes().truncate(mark);
    return same;
  }

  @Override
  public Object apply(Object before, In in) {
    List<?> was = (List<?>) before;
    ByteSource bytes = in.bytes();
    int size = (int) bytes.readUnsigned();
    if (size == was.size()) {
      Object[] is = was.toArray();
      for (int next = (int) bytes.readUnsigned(); next != 0; next = (int) bytes.readUnsigned()) {
        is[next - 1] = elements.apply(is[next - 1], in);
      }
      return List.of(is);
    }
    List<Object> is = new ArrayList<>(was.subList(0, (int) bytes.readUnsigned()));
    int tail = (int) bytes.readUnsigned();
    while (is.size() < size - tail) {
      is.add(codec.read(bytes));
    }
    is.addAll(was.subList(was.size() - tail, was.size()));
    return List.copyOf(is);
  }
}
