package io.isochron.catalog.state;

import io.isochron.core.bytes.Since;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How the definitions of an open write differ from the committed ones. These are results, so they
 * fit any later state in which the write still holds its locks.
 *
 * @param delta 0 if committing them takes no delta. Otherwise the number that stands for the
 *     write's own delta in their columns and tags, until the commit gives the real one.
 * @param spare only keeps its place in the stored form
 */
public record Edits(
    long delta,
    Map<Integer, TableEdit> tables,
    Map<String, View> views,
    List<String> droppedViews,
    Map<String, Sequence> sequences,
    List<String> droppedSequences,
    Map<String, UserType> types,
    List<String> droppedTypes,
    Map<String, Tag> tags,
    List<String> droppedTags,
    Map<String, User> users,
    List<String> droppedUsers,
    Map<Securable, List<Comment>> comments,
    List<Securable> droppedComments,
    Map<Securable, Grants> grants,
    List<Securable> droppedGrants,
    Map<String, Namespace> schemas,
    @Since(5) int spare) {
  public Edits(
      long delta,
      Map<Integer, TableEdit> tables,
      Map<String, View> views,
      List<String> droppedViews,
      Map<String, Sequence> sequences,
      List<String> droppedSequences,
      Map<String, UserType> types,
      List<String> droppedTypes,
      Map<String, Tag> tags,
      List<String> droppedTags,
      Map<String, User> users,
      List<String> droppedUsers,
      Map<Securable, List<Comment>> comments,
      List<Securable> droppedComments,
      Map<Securable, Grants> grants,
      List<Securable> droppedGrants,
      Map<String, Namespace> schemas) {
    this(
        delta,
        tables,
        views,
        droppedViews,
        sequences,
        droppedSequences,
        types,
        droppedTypes,
        tags,
        droppedTags,
        users,
        droppedUsers,
        comments,
        droppedComments,
        grants,
        droppedGrants,
        schemas,
        0);
  }

  public Edits withTags(Map<String, Tag> otherTags) {
    return new Edits(
        delta,
        tables,
        views,
        droppedViews,
        sequences,
        droppedSequences,
        types,
        droppedTypes,
        otherTags,
        droppedTags,
        users,
        droppedUsers,
        comments,
        droppedComments,
        grants,
        droppedGrants,
        schemas);
  }

  public static final Edits NONE =
      new Edits(
          0, Map.of(), Map.of(), List.of(), Map.of(), List.of(), Map.of(), List.of(), Map.of(),
          List.of(), Map.of(), List.of(), Map.of(), List.of(), Map.of(), List.of(), Map.of());

  /** Whether a table outlives the commit. */
  public enum Fate {
    KEPT,
    DROPPED,
    PURGED
  }

  /**
   * The part of a table that users define. Its shards and its cold history go on changing.
   *
   * @param columns null if they stay as they are
   * @param truncatedTo the floor that {@code TRUNCATE HISTORY} sets, or 0
   */
  public record TableEdit(
      Fate fate,
      String name,
      Table.@Nullable Columns columns,
      List<String> copies,
      List<Index> indexes,
      @Nullable Age hotFor,
      @Nullable Age retainFor,
      boolean passesTags,
      long truncatedTo,
      @Since(5) TableOptions options) {
    public TableEdit(
        Fate fate,
        String name,
        Table.@Nullable Columns columns,
        List<String> copies,
        List<Index> indexes,
        @Nullable Age hotFor,
        @Nullable Age retainFor,
        boolean passesTags,
        long truncatedTo) {
      this(
          fate,
          name,
          columns,
          copies,
          indexes,
          hotFor,
          retainFor,
          passesTags,
          truncatedTo,
          TableOptions.NONE);
    }
  }

  public boolean makeDelta() {
    return delta != 0;
  }
}
