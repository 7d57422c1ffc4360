package io.isochron.catalog.state;

import io.isochron.core.batch.Shards;
import io.isochron.core.bytes.Since;
import io.isochron.core.error.SqlState;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A write that has neither committed nor rolled back.
 *
 * @param id the log index of its open
 * @param gateway the run of the gateway that coordinates it
 * @param tables the ids of the tables that it holds
 * @param shared whether other connections may join it
 * @param streams those still open, by id, each with the run of the gateway that sends it
 * @param staged the sum, for each shard, of what the closed streams staged
 * @param patches the closed streams that named only some columns, by id
 * @param brief whether it is about to end, so that others wait for it and are not refused
 * @param newTables the ids that are set aside for the tables that it creates
 * @param reservation null, but in a state of format 2
 * @param branch null unless it was opened for definitions, or has run any
 * @param parts the numbered parts that have finished, each with the stream that counts for it
 * @param logins those who have worked on it under its user as their role
 * @param basis null until it is shared
 * @param actors as in the {@link DeltaRecord} that it will be
 */
public record OpenWrite(
    long id,
    Boot gateway,
    String user,
    @Nullable String label,
    Instant openedAt,
    List<Integer> tables,
    boolean shared,
    Map<Long, Boot> streams,
    List<Staged> staged,
    @Since(2) Map<Long, Patch> patches,
    @Since(2) boolean brief,
    @Since(2) List<Integer> newTables,
    @Since(2) @Nullable Reservation reservation,
    @Since(3) @Nullable Branch branch,
    @Since(3) Map<Integer, Long> parts,
    @Since(4) List<Login> logins,
    @Since(4) @Nullable WriteBasis basis,
    @Since(5) List<Actor> actors) {

  /** One that has no basis yet. */
  public OpenWrite(
      long id,
      Boot gateway,
      String user,
      @Nullable String label,
      Instant openedAt,
      List<Integer> tables,
      boolean shared,
      Map<Long, Boot> streams,
      List<Staged> staged,
      Map<Long, Patch> patches,
      boolean brief,
      List<Integer> newTables,
      @Nullable Reservation reservation,
      @Nullable Branch branch,
      Map<Integer, Long> parts,
      List<Login> logins) {
    this(
        id,
        gateway,
        user,
        label,
        openedAt,
        tables,
        shared,
        streams,
        staged,
        patches,
        brief,
        newTables,
        reservation,
        branch,
        parts,
        logins,
        null,
        List.of());
  }

  /** Refuses a gateway that has lost it to another. */
  public void requireOwner(Boot sender) {
    if (!gateway.equals(sender)) {
      throw SqlState.NOT_PERMITTED.error(
          "write %d has been resumed on %s, and is no longer this connection's"
              .formatted(id, gateway.node()));
    }
  }

  /** What its rollback takes back. */
  public Undo undo() {
    return reservation == null ? Undo.NONE : reservation.undo();
  }

  public OpenWrite withClaim(List<Integer> held, @Nullable String newLabel, boolean isShared) {
    Copy copy = new Copy();
    copy.label = newLabel;
    copy.tables = held;
    copy.shared = isShared;
    return copy.made();
  }

  public OpenWrite withStreams(Map<Long, Boot> open, List<Staged> closed) {
    Copy copy = new Copy();
    copy.streams = open;
    copy.staged = closed;
    return copy.made();
  }

  public OpenWrite withPatches(Map<Long, Patch> all) {
    Copy copy = new Copy();
    copy.patches = all;
    return copy.made();
  }

  public OpenWrite withParts(Map<Integer, Long> finished) {
    Copy copy = new Copy();
    copy.parts = finished;
    return copy.made();
  }

  public OpenWrite withLogin(Login login) {
    List<Login> all = Stream.concat(logins.stream(), Stream.of(login)).distinct().toList();
    Copy copy = new Copy();
    copy.logins = all;
    return copy.made();
  }

  public OpenWrite withActors(List<Actor> all) {
    Copy copy = new Copy();
    copy.actors = all;
    return copy.made();
  }

  public OpenWrite withGateway(Boot owner) {
    Copy copy = new Copy();
    copy.gateway = owner;
    return copy.made();
  }

  public OpenWrite withBasis(WriteBasis told) {
    Copy copy = new Copy();
    copy.basis = told;
    return copy.made();
  }

  /** Whether some gateway is still working on one of its open streams. */
  public boolean hasRunningStream() {
    return streams.values().stream().anyMatch(sender -> !sender.equals(PartStreams.ABANDONED));
  }

  public OpenWrite withReservation(Reservation reserved) {
    Copy copy = new Copy();
    copy.reservation = reserved;
    return copy.made();
  }

  public OpenWrite prolonged() {
    Copy copy = new Copy();
    copy.brief = false;
    return copy.made();
  }

  public OpenWrite withBranch(Branch changed) {
    List<Integer> created = List.copyOf(changed.created().keySet());
    Copy copy = new Copy();
    copy.newTables = created;
    copy.branch = changed;
    return copy.made();
  }

  /** Its branch, which is empty if it has none. */
  public Branch definitions() {
    return branch == null ? Branch.EMPTY : branch;
  }

  /** How many shards of a table it may stage rows for, given the committed tables. */
  public int shardCount(int table, Map<Integer, Table> committed) {
    Table held = definitions().created().getOrDefault(table, committed.get(table));
    // In format 2 a write could hold a table that it had purged or had yet to create.
    return held == null ? Shards.DEFAULT : held.shardCount();
  }

  /** Whether it may stage rows for a table: one that it has locked or created. */
  public boolean holds(int table) {
    return tables.contains(table) || definitions().created().containsKey(table);
  }

  /** The components that can change, on their way into a new record. */
  private final class Copy {
    Boot gateway = gateway();
    @Nullable String label = label();
    List<Integer> tables = tables();
    boolean shared = shared();
    Map<Long, Boot> streams = streams();
    List<Staged> staged = staged();
    Map<Long, Patch> patches = patches();
    boolean brief = brief();
    List<Integer> newTables = newTables();
    @Nullable Reservation reservation = reservation();
    @Nullable Branch branch = branch();
    Map<Integer, Long> parts = parts();
    List<Login> logins = logins();
    @Nullable WriteBasis basis = basis();
    List<Actor> actors = actors();

    OpenWrite made() {
      return new OpenWrite(
          id,
          gateway,
          user,
          label,
          openedAt,
          tables,
          shared,
          streams,
          staged,
          patches,
          brief,
          newTables,
          reservation,
          branch,
          parts,
          logins,
          basis,
          actors);
    }
  }
}
