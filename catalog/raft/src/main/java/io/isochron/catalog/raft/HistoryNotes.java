package io.isochron.catalog.raft;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Lineage;
import io.isochron.catalog.state.MovedHistory;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.NotedHistory;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.Piece;
import io.isochron.core.bytes.Codec;
import io.isochron.core.error.IsochronException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the engine nodes' disks say of a state's cold files. Lost entries may have had them deleted,
 * by rewriting them, or by giving up a move that the log records and that never committed.
 *
 * @param latest by table, of the notes that tell of such entries
 * @param unheard the engine nodes that did not answer
 */
record HistoryNotes(Map<Integer, Note> latest, Set<String> unheard) {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryNotes.class);

  record Note(String node, NotedHistory history) {
    Note orLater(Note other) {
      return NotedHistory.OLDEST_FIRST.compare(history, other.history) < 0 ? other : this;
    }
  }

  /** Blocks. Passes over the notes up to the state of this index and lineage. */
  static HistoryNotes of(CatalogState kept, long index, Lineage lineage, Peers peers) {
    if (kept.tables().values().stream().allMatch(table -> table.history().cold().isEmpty())) {
      return new HistoryNotes(Map.of(), Set.of());
    }
    List<Node> engines = kept.nodes().values().stream().filter(Node::isEngine).toList();
    Map<String, Piece> replies =
        peers.askAll(engines.stream().map(Node::address).toList(), CatalogMethods.NOTES);
    Map<Integer, Note> latest = new TreeMap<>();
    Set<String> unheard = new TreeSet<>();
    for (Node node : engines) {
      Optional.ofNullable(replies.get(node.address()))
          .flatMap(first -> fetch(node, first, peers))
          .ifPresentOrElse(
              notes ->
                  notes.forEach(
                      (table, history) -> {
                        if (history.isAheadOf(index, lineage)) {
                          latest.merge(table, new Note(node.name(), history), Note::orLater);
                        }
                      }),
              () -> unheard.add(node.name()));
    }
    return new HistoryNotes(latest, unheard);
  }

  private static Optional<Map<Integer, NotedHistory>> fetch(Node node, Piece first, Peers peers) {
    try {
      return Optional.of(
          Codec.of(NotedHistory.All.class)
              .read(
                  first.withTheRest(
                      it -> peers.call(node.address(), CatalogMethods.NOTES_PIECE, it)))
              .tables());
    } catch (IsochronException e) {
      LOG.warn("{} did not supply its notes of cold files: {}", node.name(), e.getMessage());
      return Optional.empty();
    }
  }

  /** What is known of moved history, put right by these notes. Empty if they change nothing. */
  Optional<Salvage.Guide> correct(CatalogState kept, MovedHistory known) {
    MovedHistory moved = known;
    Optional<Note> newest = Optional.empty();
    for (Map.Entry<Integer, Note> entry : latest.entrySet()) {
      Note note = entry.getValue();
      Optional<MovedHistory> next = moved.correctedBy(kept, entry.getKey(), note.history());
      if (next.isPresent()) {
        moved = next.get();
        newest = Optional.of(newest.orElse(note).orLater(note));
      }
    }
    return newest.isEmpty()
        ? Optional.empty()
        : Optional.of(new Salvage.Guide(newest.get().node(), moved));
  }
}
