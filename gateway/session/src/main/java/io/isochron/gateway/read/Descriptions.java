package io.isochron.gateway.read;

import io.isochron.catalog.state.Comment;
import io.isochron.catalog.state.Namespace;
import io.isochron.catalog.state.Securable;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Comments, by the oids of what they are on. */
record Descriptions(CatalogObjects objects) {
  private @Nullable String find(@Nullable Securable thing, Comment.Part part, String name) {
    return thing == null
        ? null
        : objects.state().comments().getOrDefault(thing, List.of()).stream()
            .filter(it -> it.isOn(part, name))
            .map(Comment::text)
            .findAny()
            .orElse(null);
  }

  /** That of a relation, a constraint or a schema, whose oids all differ. */
  @Nullable String of(long oid) {
    return objects
        .find(oid)
        .map(this::of)
        .or(() -> objects.constraint(oid).map(this::of))
        .or(() -> objects.schemaName(oid).map(this::ofSchema))
        .orElse(null);
  }

  private @Nullable String of(CatalogRelation relation) {
    return relation.kind().equals("i")
        ? find(relation.thing(), Comment.Part.INDEX, relation.name())
        : find(relation.thing(), Comment.Part.WHOLE, "");
  }

  private @Nullable String of(CatalogObjects.TableConstraint constraint) {
    return find(
        Securable.table(constraint.table().id()),
        Comment.Part.CONSTRAINT,
        constraint.rule().name());
  }

  private @Nullable String ofSchema(String name) {
    String own =
        find(objects.state().access().findSchema(name).orElse(null), Comment.Part.WHOLE, "");
    return own == null && name.equals(Namespace.PUBLIC) ? "standard public schema" : own;
  }

  /** That of a column, by its number from 1. */
  @Nullable String ofColumn(CatalogRelation relation, long place) {
    return place < 1 || place > relation.columns().size() || relation.kind().equals("i")
        ? null
        : find(
            relation.thing(), Comment.Part.COLUMN, relation.columns().get((int) place - 1).name());
  }

  /** Those of {@code pg_description}. */
  Stream<List<@Nullable Object>> rows() {
    return Stream.<Stream<List<@Nullable Object>>>of(
            objects.all().map(it -> Cells.row(it.oid(), Dependencies.CLASS, 0, of(it))),
            objects
                .all()
                .filter(
                    it -> it.thing() != null && objects.state().comments().containsKey(it.thing()))
                .flatMap(
                    it ->
                        IntStream.rangeClosed(1, it.columns().size())
                            .mapToObj(
                                place ->
                                    Cells.row(
                                        it.oid(), Dependencies.CLASS, place, ofColumn(it, place)))),
            objects
                .constraints()
                .map(it -> Cells.row(it.oid(), Dependencies.CONSTRAINT, 0, of(it))),
            objects.schemas().entrySet().stream()
                .map(
                    it ->
                        Cells.row(it.getValue(), Dependencies.NAMESPACE, 0, ofSchema(it.getKey()))))
        .<List<@Nullable Object>>flatMap(rows -> rows)
        .filter(row -> row.getLast() != null);
  }
}
