package io.isochron.catalog.state;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The definitions that a follower does not show, since they name a table that it lost ahead of its
 * purge. They live on upstream, where they may cease to name it before that purge.
 */
public record SetAside(
    Map<String, View> views,
    Map<String, Sequence> sequences,
    Map<Securable, Grants> grants,
    Map<Securable, List<Comment>> comments) {
  public static final SetAside NONE = new SetAside(Map.of(), Map.of(), Map.of(), Map.of());

  /** Without those that the upstream cluster has changed or dropped. */
  public SetAside after(Edits edits) {
    return new SetAside(
        without(views, edits.views(), edits.droppedViews()),
        without(sequences, edits.sequences(), edits.droppedSequences()),
        without(grants, edits.grants(), edits.droppedGrants()),
        without(comments, edits.comments(), edits.droppedComments()));
  }

  private static <K, V> Map<K, V> without(Map<K, V> all, Map<K, V> changed, List<K> dropped) {
    Map<K, V> rest = new TreeMap<>(all);
    changed.keySet().forEach(rest::remove);
    dropped.forEach(rest::remove);
    return rest;
  }
}
