package io.isochron.gateway.read;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Rights;
import io.isochron.catalog.state.SaltTree;
import io.isochron.catalog.state.Salts;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.Tag;
import io.isochron.catalog.state.TagSeal;
import io.isochron.coordinator.receipts.Digests;
import io.isochron.coordinator.receipts.SealedSpan;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of {@code sys.receipts}: all that an outside check needs beside the tables' rows. */
final class ReceiptRows {
  private ReceiptRows() {}

  /** With a table's salts one could test guesses at its rows, so they take the right to read it. */
  static Stream<List<@Nullable Object>> of(CatalogState state, Rights rights) {
    SealedSpan.Finder finder = new SealedSpan.Finder(state);
    return state.tags().values().stream()
        .filter(tag -> tag.seal() != null)
        .flatMap(
            tag ->
                requireNonNull(tag.seal()).parts().stream()
                    .filter(part -> mayRead(state, rights, part))
                    .flatMap(part -> rows(tag, part, finder.upTo(tag, part))));
  }

  /** A dropped schema that has kept no rights leaves its tables to their owners. */
  private static boolean mayRead(CatalogState state, Rights rights, TagSeal.Part part) {
    Securable table = Securable.table(part.table());
    String schema = state.access().schemaOf(state.nameOf(table));
    return rights.has(Right.SELECT, table)
        && (rights.mayUse(schema)
            || state
                .access()
                .findSchemaWithRights(schema)
                .map(it -> rights.has(Right.USAGE, it))
                .orElseGet(() -> rights.has(Right.OWNER, table)));
  }

  /** For a table that has not changed since it was last sealed, the span that ended then. */
  private static Stream<List<@Nullable Object>> rows(
      Tag tag, TagSeal.Part part, List<SealedSpan> all) {
    return all.stream()
        .skip(all.size() - Math.max(1, part.spans().size()))
        .map(it -> row(tag, all.getLast().generation().nameAt(tag.delta()), it));
  }

  private static List<@Nullable Object> row(Tag tag, String table, SealedSpan sealed) {
    TagSeal.Span span = sealed.span();
    Table generation = sealed.generation();
    Long reach = span.reach(generation);
    // The salts of truncated versions would serve only to test guesses at them.
    List<Salts.Key> salts =
        reach == null
            ? List.of()
            : new SaltTree(span.after(), span.through(), span.salts()).keysAfter(reach);
    return Cells.row(
        tag.name(),
        table,
        generation.nameAt(span.through()),
        span.after(),
        span.through(),
        reach,
        generation.createdAt(),
        Digests.columns(generation.schemaAt(span.through())),
        sealed.previous().hex(),
        sealed.digest().hex(),
        span.rows().hex(),
        json(span.marks(), it -> "[%d,\"%s\"]".formatted(it.delta(), it.digest())),
        span.thinned(),
        json(salts, it -> "[\"%s\",\"%s\"]".formatted(it.path(), it.secret())));
  }

  private static <T> String json(List<T> items, Function<T, String> item) {
    return items.stream().map(item).collect(Collectors.joining(",", "[", "]"));
  }
}
