package io.isochron.catalog.diff;

import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.ChangeList;
import io.isochron.core.bytes.Codec;
import java.util.List;

/** A shard's pending changes are a queue: so many leave at its start, and these join at its end. */
@SuppressWarnings("unchecked") // It is chosen for lists of changes.
final class PendingDiffer implements Differ {
  private static final Codec<Change> CHANGE = Codec.of(Change.class);

  @Override
  public boolean write(Object before, Object after, Out out) {
    List<Change> was = (List<Change>) before;
    List<Change> is = (List<Change>) after;
    int kept = ChangeList.overlap(was, is);
    out.bytes().writeUnsigned(was.size() - kept);
    out.bytes().writeUnsigned(is.size() - kept);
    for (Change change : is.subList(kept, is.size())) {
      byte[] rows = change.rows();
      if (rows != null) {
        out.rows().add(rows);
      }
      CHANGE.write(rows == null ? change : change.carrying(Change.WITHHELD), out.bytes());
    }
    return kept < was.size() || kept < is.size();
  }

  @Override
  public Object apply(Object before, In in) {
    ChangeList is = ChangeList.of((List<Change>) before).after((int) in.bytes().readUnsigned());
    for (int left = in.bytes().readCount(); left > 0; left--) {
      Change change = CHANGE.read(in.bytes());
      is = is.plus(change.rows() == null ? change : change.carrying(in.rows().next()));
    }
    return is;
  }
}
