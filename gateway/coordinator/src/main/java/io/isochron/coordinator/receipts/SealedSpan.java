package io.isochron.coordinator.receipts;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Octets;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.Tag;
import io.isochron.catalog.state.TagSeal;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A span with the digests that follow from what the catalog holds of it and of those before it.
 *
 * @param tag the one that holds it
 * @param previous the digest of the span before it
 */
public record SealedSpan(
    String tag,
    TagSeal.Span span,
    Table generation,
    Octets previous,
    TagSeal.Mark head,
    Octets digest) {
  /** Works out tables' spans, each only once. One thread at a time. */
  public static final class Finder {
    private final CatalogState state;
    private final Digests digests = new Digests();
    private final Map<String, Map<LogicalTable.Id, TagSeal.Part>> parts = new HashMap<>();
    private final IdentityHashMap<TagSeal.Span, SealedSpan> known = new IdentityHashMap<>();

    public Finder(CatalogState state) {
      this.state = state;
    }

    /** Every span that a tag's receipt covers of one table, oldest first. Never empty. */
    public List<SealedSpan> upTo(Tag tag, TagSeal.Part part) {
      LogicalTable.Id table = idOf(tag, part.table());
      Map<String, TagSeal.Part> chain = new LinkedHashMap<>(Map.of(tag.name(), part));
      for (String name = part.previous(); name != null; ) {
        TagSeal.Part earlier = partsOf(name).get(table);
        if (earlier == null || chain.put(name, earlier) != null) {
          throw incomplete(tag);
        }
        name = earlier.previous();
      }
      List<SealedSpan> spans = new ArrayList<>();
      for (String name : List.copyOf(chain.keySet()).reversed()) {
        for (TagSeal.Span span : requireNonNull(chain.get(name)).spans()) {
          Octets previous = spans.isEmpty() ? Digests.BEGINNING : spans.getLast().digest;
          spans.add(known.computeIfAbsent(span, _ -> of(name, span, previous, tag)));
        }
      }
      if (spans.isEmpty()) {
        throw incomplete(tag);
      }
      return spans;
    }

    private SealedSpan of(String name, TagSeal.Span span, Octets previous, Tag tag) {
      Table generation = generation(tag, span.table());
      TagSeal.Mark head =
          digests.head(previous, span.after(), span.through(), generation.schemaAt(span.through()));
      return new SealedSpan(name, span, generation, previous, head, digests.span(head, span));
    }

    /** By table; none unless the tag is sealed. */
    Map<LogicalTable.Id, TagSeal.Part> partsOf(String name) {
      return parts.computeIfAbsent(
          name,
          _ -> {
            Map<LogicalTable.Id, TagSeal.Part> found = new HashMap<>();
            Tag tag = state.tags().get(name);
            if (tag != null && tag.seal() != null) {
              tag.seal().parts().stream()
                  .filter(part -> state.tables().containsKey(part.table()))
                  .forEach(part -> found.put(idOf(tag, part.table()), part));
            }
            return found;
          });
    }

    private LogicalTable.Id idOf(Tag tag, int generation) {
      return LogicalTable.of(state, generation(tag, generation)).id();
    }

    private Table generation(Tag tag, int id) {
      Table table = state.tables().get(id);
      if (table == null) {
        throw incomplete(tag);
      }
      return table;
    }

    private static IsochronException incomplete(Tag tag) {
      return SqlState.DAMAGED.error(
          "tag \"%s\" does not verify: a table or an earlier sealed tag that it rests on is missing"
              .formatted(tag.name()));
    }
  }
}
