package io.isochron.catalog;

import io.isochron.catalog.state.Actor;
import io.isochron.catalog.state.AdvisoryLock;
import io.isochron.catalog.state.Age;
import io.isochron.catalog.state.AuditEvent;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.Branch;
import io.isochron.catalog.state.ColdListing;
import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.Comment;
import io.isochron.catalog.state.Limit;
import io.isochron.catalog.state.Login;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Patch;
import io.isochron.catalog.state.Reservation;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.Staged;
import io.isochron.catalog.state.Suspect;
import io.isochron.catalog.state.TagSeal;
import io.isochron.catalog.state.User;
import io.isochron.catalog.state.View;
import io.isochron.catalog.state.WriteBasis;
import io.isochron.core.bytes.Since;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.IndexKey;
import io.isochron.core.schema.Schema;
import io.isochron.core.schema.StoredExpression;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a node may ask of the catalog. Each is one log entry, which takes effect whole or is
 * refused. A command about a write that is no longer open is refused with {@code ROLLED_BACK}.
 */
public sealed interface Command {
  /** A command that a user's statement may make, by itself or as a part of a {@link Define}. */
  sealed interface Definition extends Command {}

  /**
   * Runs a command if a user has the right to it, and gives them what it creates.
   *
   * @param knownAt the stamp of a state that had the user, who must be no younger
   */
  record As(String user, Definition command, @Since(2) @Nullable Instant knownAt)
      implements Command {
    public As(String user, Definition command) {
      this(user, command, null);
    }
  }

  /**
   * Runs one statement's definitions in a write's {@link Branch}, and locks what they change or
   * depend on. {@code TABLE_BUSY} if another write holds any of that.
   *
   * @param step greater than that of every earlier command to the branch, so that one which its
   *     gateway has given up on cannot take effect late
   * @param absent the names of relations that the statement has found missing, which must stay so
   * @param used those of relations that its {@code regclass} strings name, which must keep them
   */
  record Define(
      long write, long step, List<As> parts, List<String> absent, @Since(5) List<String> used)
      implements Command {
    public Define(long write, long step, List<As> parts, List<String> absent) {
      this(write, step, parts, absent, List.of());
    }
  }

  /** Puts a write's branch back as it was, and frees the names that it has locked since. */
  record RewindBranch(long write, long step, Branch.Mark to) implements Command {}

  /** Commits a write that has only definitions, none of which takes a delta. */
  record CommitBranch(long write) implements Command {}

  /** Only in a log of format 2: several definitions, each with a delta of its own. */
  record Together(
      List<As> parts, List<Long> holds, @Nullable Precondition precondition, @Nullable Command then)
      implements Command {}

  /** Only in a log of format 2: what takes back the {@link Together} that it ends. */
  record Inverses(long write, List<Definition> inverses, boolean forGood) implements Command {}

  /** Opens a write of no table, to learn whether a label is free. */
  record HoldLabel(String user, String label) implements Command {}

  /** Only in a log of format 2: sets the {@link Reservation} of a write. */
  record Reserve(long write, String user, List<Reservation.Name> names, long heir, boolean ownsHeir)
      implements Command {}

  /** Opens a brief write that never commits, to keep tables from changing under a reader. */
  record HoldTables(String user, List<Integer> tables) implements Command {}

  /**
   * A supervisor's command. {@code ROLLED_BACK} if another has run since the state that it was
   * decided from, whose index is {@code known}.
   */
  record Decided(long known, Command command) implements Command {}

  /**
   * Changes nothing but the catalog's time, and its record of events.
   *
   * @param failedLogins each becomes an event; a standby keeps its own
   */
  record Tick(@Since(5) List<FailedLogin> failedLogins) implements Command {
    public Tick() {
      this(List.of());
    }
  }

  /**
   * A copy that others contradict has stopped serving, so gateways drop what they have cached.
   *
   * @param outvoted copies that every leader is to fence from now on
   * @param cleared those that need that no longer
   */
  record NoteFence(@Since(4) List<Suspect> outvoted, @Since(4) List<Suspect> cleared)
      implements Command {
    public NoteFence() {
      this(List.of(), List.of());
    }
  }

  /** One or more attempts to log in that a gateway has refused. */
  record FailedLogin(Actor actor, String detail) {}

  /** Concerns a standby or its primary. */
  record OfSite(SiteCommand command) implements Command {}

  /**
   * What a write asks for.
   *
   * @param tables to lock; {@code TABLE_BUSY} if another write holds one
   * @param readDelta the transaction's snapshot; {@code ROLLED_BACK} if a table changed after it
   * @param label {@code TABLE_BUSY} if an open write has it, {@code UNIQUE_VIOLATION} if a delta
   *     has
   * @param shared lets other connections join from now on
   */
  record Claim(
      List<Integer> tables, @Nullable Long readDelta, @Nullable String label, boolean shared) {}

  /**
   * Opens a write for the sender. Its id, and that of its first stream, is this entry's index.
   *
   * @param newTables 0, but in a log of format 2
   * @param defines whether it opens for a {@link Define}, which checks the user's rights itself
   * @param login who has taken that user as their role, if anybody has. The write lasts only while
   *     they may.
   */
  record Open(
      String user,
      Claim claim,
      @Since(2) boolean brief,
      @Since(2) int newTables,
      @Since(3) boolean defines,
      @Since(4) @Nullable Login login,
      @Since(5) @Nullable Actor actor)
      implements Command {
    public Open(
        String user,
        Claim claim,
        boolean brief,
        int newTables,
        boolean defines,
        @Nullable Login login) {
      this(user, claim, brief, newTables, defines, login, null);
    }

    public Open(String user, Claim claim, boolean brief, int newTables, boolean defines) {
      this(user, claim, brief, newTables, defines, null);
    }

    public Open(String user, Claim claim, boolean brief) {
      this(user, claim, brief, 0, false);
    }

    public Open(String user, Claim claim) {
      this(user, claim, false);
    }
  }

  /**
   * Opens a write that has worked from a delta on as if it held its tables. {@code TABLE_BUSY} if
   * another has changed since then the columns of one, or a shard that this write has read.
   *
   * @param unread a bit for each shard that it neither has read nor will
   * @param knownAt the stamp of the state that it worked from; its user must be no younger
   * @param passedOver the schemas of its search path in which it found nothing of its table's name
   */
  record OpenLate(
      Open open,
      long since,
      @Since(2) long unread,
      @Since(2) @Nullable Instant knownAt,
      @Since(4) List<String> passedOver)
      implements Command {
    public OpenLate(Open open, long since) {
      this(open, since, 0, null, List.of());
    }
  }

  /**
   * Adds to what an open write holds. If that is nothing, or it is shared, it is no longer brief.
   */
  record Extend(long write, Claim claim) implements Command {}

  /**
   * Takes an open write back to a savepoint. Only the gateway that opened it may.
   *
   * @param tables those that it keeps; a shared write keeps all
   * @param events how many of those from {@link Describe} it keeps
   * @param streams those to forget, whether open or closed
   * @param withdrawn what takes their chunks out of the write's sums
   */
  record Rewind(
      long write,
      List<Integer> tables,
      @Nullable String label,
      int events,
      List<Long> streams,
      List<Staged> withdrawn)
      implements Command {}

  /**
   * Opens a stream of a shared write, locking tables for it. Its id is this entry's index.
   *
   * @param readDelta as in a {@link Claim}, for the transaction that sends the stream
   * @param login as in an {@link Open}
   * @param ofOwner whether it comes from the connection that means to commit the write
   */
  record OpenStream(
      long write,
      String user,
      List<Integer> tables,
      @Nullable Long readDelta,
      @Since(4) @Nullable Login login,
      @Since(4) boolean ofOwner,
      @Since(5) @Nullable Actor actor)
      implements Command {
    public OpenStream(
        long write,
        String user,
        List<Integer> tables,
        @Nullable Long readDelta,
        @Nullable Login login,
        boolean ofOwner) {
      this(write, user, tables, readDelta, login, ofOwner, null);
    }

    public OpenStream(
        long write,
        String user,
        List<Integer> tables,
        @Nullable Long readDelta,
        @Nullable Login login) {
      this(write, user, tables, readDelta, login, false);
    }
  }

  /** Records what a shared write's transaction works from. Only its gateway may. */
  @Since(4)
  record SetBasis(long write, WriteBasis basis) implements Command {}

  /** Opens a stream as a try at a numbered part of its write. {@code PartStreams} gives its id. */
  record OpenPart(OpenStream stream, int part) implements Command {}

  /**
   * The sender no longer works on a shared write, which rolls back, or on one stream of a part,
   * which can be sent again. Does nothing if that is no longer the sender's.
   *
   * @param id of the write or of the stream
   */
  record Abandon(long write, long id) implements Command {}

  /** Makes the sender the gateway that may commit a shared write, and that it depends on. */
  record TakeOver(
      long write, String user, @Since(4) @Nullable Login login, @Since(5) @Nullable Actor actor)
      implements Command {
    public TakeOver(long write, String user, @Nullable Login login) {
      this(write, user, login, null);
    }
  }

  /** Closes a stream that has sent everything. */
  record CloseStream(
      long write, long stream, List<Staged> staged, @Since(2) Map<Long, Patch> patches)
      implements Command {}

  /** The nodes that have a shard's whole stage on disk. */
  record Seal(Staged staged, List<Boot> sealers) {}

  /**
   * Gives a write the next delta, and frees its tables. Only the gateway that opened it may.
   *
   * <p>Refused with {@code UNAVAILABLE}, leaving the write open to be sealed again, if a shard
   * lacks two machines among those of its sealers that are still members and on the same boot.
   * Refused with {@code ROLLED_BACK}, and rolled back, if a stream is open or the seals are not
   * exactly the sum of {@code own} and the closed streams.
   *
   * @param own what the write's first stream staged, which needs no entries of its own
   * @param leftOut how many upserts {@code newer_by} has left out
   * @param leftOutOfSeals those of them that the seals' manifests count among their rows
   */
  record Commit(
      long write,
      List<Staged> own,
      List<Seal> seals,
      @Nullable String fingerprint,
      @Since(5) long leftOut,
      @Since(5) long leftOutOfSeals)
      implements Command {
    public Commit(long write, List<Staged> own, List<Seal> seals, @Nullable String fingerprint) {
      this(write, own, seals, fingerprint, 0, 0);
    }
  }

  /**
   * A few changes to one shard.
   *
   * @param changes how many there were, before repeated keys were dropped
   * @param packed a {@code PackedBatch} of changes, in key order, with no key twice
   */
  record Rows(int table, int shard, int changes, byte[] packed) {}

  /** Commits a write that was never shared and has staged nothing, with all its rows. */
  record CommitRows(
      long write, List<Rows> rows, @Nullable String fingerprint, @Since(5) long leftOut)
      implements Command {
    public CommitRows(long write, List<Rows> rows, @Nullable String fingerprint) {
      this(write, rows, fingerprint, 0);
    }
  }

  /** Opens a write and commits it with all its rows, or is refused as the open would be. */
  record WriteRows(OpenLate open, List<Rows> rows, @Nullable String fingerprint)
      implements Command {}

  /**
   * Runs a commit or an {@link OpenLate}, or gives {@code TABLE_BUSY} if what its statement read
   * has changed since a delta.
   *
   * @param shards by table, a bit for each shard in which any change counts
   * @param unheld tables that no write may hold, since it may have found a parent that this one
   *     takes away
   */
  record IfUnchanged(
      long since,
      Map<Integer, Long> shards,
      Command commit,
      @Since(5) List<RowsRead> rows,
      @Since(5) List<Integer> unheld)
      implements Command {
    public IfUnchanged(long since, Map<Integer, Long> shards, Command commit) {
      this(since, shards, commit, List.of(), List.of());
    }
  }

  /**
   * Some rows on which a statement rests, whether or not they exist.
   *
   * @param shards a bit for each that may have any
   * @param by the columns that the hashes are of; null for the key
   * @param onlyPresence whether they were found, and nothing but their deletion matters
   * @param hashes ascending
   */
  @Since(5)
  record RowsRead(
      int table, long shards, @Nullable IndexKey by, boolean onlyPresence, long[] hashes) {}

  /**
   * Runs the commits of several statements in turn, each as a delta of its own, and passes over
   * those that are refused. The answer has a bit for each that was not. Refused if all are.
   *
   * @param commits each {@link #isLoneCommit}
   */
  @Since(5)
  record CommitEach(List<Command> commits) implements Command {
    public static final int MOST = Long.SIZE - 1;
  }

  /** Whether a command both opens and commits one write. */
  static boolean isLoneCommit(Command command) {
    return command instanceof IfUnchanged it
        ? isLoneCommit(it.commit())
        : command instanceof WriteRows;
  }

  /** Says what an open write does beyond changing rows, for the event that its commit will be. */
  record Describe(long write, AuditEvent action) implements Command {}

  /** Rolls a write back, with its definitions. Any node may. */
  record Abort(long write) implements Command {}

  /** Creates a table, and places its shards. In a {@link Define}, the label is the write's. */
  record CreateTable(
      String name,
      Schema schema,
      List<String> engines,
      @Nullable Age hotFor,
      @Nullable Age retainFor,
      String user,
      @Nullable String label,
      @Since(3) boolean passesTags)
      implements Definition {
    public CreateTable(
        String name,
        Schema schema,
        List<String> engines,
        @Nullable Age hotFor,
        @Nullable Age retainFor,
        String user,
        @Nullable String label) {
      this(name, schema, engines, hotFor, retainFor, user, label, false);
    }

    /** A table that keeps all its history hot. */
    public CreateTable(
        String name, Schema schema, List<String> engines, String user, @Nullable String label) {
      this(name, schema, engines, null, null, user, label);
    }
  }

  /**
   * Drops a table. {@code TABLE_BUSY} if another write holds it. With {@code cascade}, the views
   * that read it go too.
   */
  record DropTable(int table, boolean purge, boolean cascade, String user, @Nullable String label)
      implements Definition {}

  /** Changes a table's columns. {@code TABLE_BUSY} if another write holds it. */
  record ChangeColumns(int table, ColumnChange change, String user, @Nullable String label)
      implements Definition {}

  /** Changes a table's constraints or defaults. {@code TABLE_BUSY} if another write holds it. */
  record ChangeConstraints(int table, ConstraintChange change) implements Definition {}

  /**
   * Puts an empty table with another key in the place of one. The same write is to fill it.
   *
   * @param schema whose columns keep the ids that they had
   * @param cascade drops the foreign keys that needed the old key
   */
  record RebuildTable(int table, Schema schema, boolean cascade) implements Definition {}

  /** Gives a table another name in its schema, from the write's delta on. */
  record RenameTable(int table, String name) implements Definition {}

  /** Creates, changes or drops the enum type of a name. */
  record ChangeType(String name, TypeChange change) implements Definition {}

  record CreateSequence(String name, Sequence.Options options, Sequence.@Nullable Owner ownedBy)
      implements Definition {}

  /**
   * Changes a sequence; {@code ROLLED_BACK} unless it is still as it was known.
   *
   * @param restart the number that it gives next, or null to go on
   */
  record AlterSequence(
      Sequence known,
      String name,
      Sequence.Options options,
      Sequence.@Nullable Owner ownedBy,
      @Nullable Long restart)
      implements Definition {}

  /** With {@code cascade}, the defaults that use them go too. */
  record DropSequences(List<String> names, boolean cascade) implements Definition {}

  /**
   * Takes a sequence's next numbers, as many as there are before its end, and answers with the
   * first.
   *
   * @param sequence {@code ROLLED_BACK} unless that is its definition
   * @param write the open write whose definitions count, or 0
   */
  record TakeNumbers(Sequence sequence, long write, long count) implements Command {}

  /** {@code setval}, on the same conditions. */
  record SetCounter(
      Sequence sequence, long write, long value, boolean isCalled, @Since(5) @Nullable Actor actor)
      implements Command {
    public SetCounter(Sequence sequence, long write, long value, boolean isCalled) {
      this(sequence, write, value, isCalled, null);
    }
  }

  /** Names a table's engines, and registers the copies that it lacks. None is let go here. */
  record SetEngines(int table, List<String> engines) implements Definition {}

  /** Tags a delta of some tables, or of all that it had if none is named. */
  record CreateTag(
      String name, long delta, List<Integer> tables, String user, @Since(5) @Nullable TagSeal seal)
      implements Definition {
    /** In a {@link Define}, the delta that the write will commit as. */
    public static final long OWN_DELTA = -1;

    public CreateTag(String name, long delta, List<Integer> tables, String user) {
      this(name, delta, tables, user, null);
    }
  }

  record DropTag(String name) implements Definition {}

  /** Creates, changes or drops the consumer of a name, if a user may. */
  record ChangeConsumer(
      String name, String user, ConsumerChange change, @Since(5) @Nullable Actor actor)
      implements Command {
    public ChangeConsumer(String name, String user, ConsumerChange change) {
      this(name, user, change, null);
    }
  }

  /** Has a table's copies in the row engine keep an index over the columns of these names. */
  record CreateIndex(
      int table, String name, List<String> columns, @Since(3) @Nullable StoredExpression where)
      implements Definition {
    public CreateIndex(int table, String name, List<String> columns) {
      this(table, name, columns, null);
    }
  }

  record DropIndexes(List<String> names) implements Definition {}

  /**
   * Keeps a view, under an id that the catalog chooses.
   *
   * @param planned the columns that it takes the views that it reads to have; {@code ROLLED_BACK}
   *     if one has lost any
   */
  record CreateView(View view, boolean replace, @Since(2) Map<String, List<Column>> planned)
      implements Definition {
    public CreateView(View view, boolean replace) {
      this(view, replace, Map.of());
    }
  }

  /** Drops those of the views that exist, and with {@code cascade} those that read them. */
  record DropViews(List<String> names, boolean cascade) implements Definition {}

  record CreateSchema(String name, String owner) implements Definition {}

  /** Drops a schema that is empty. */
  record DropSchema(String name) implements Definition {}

  record CreateUser(String name, boolean superuser, User.@Nullable Verifier verifier)
      implements Definition {}

  /**
   * Changes a user.
   *
   * @param superuser null to leave it as it is
   * @param verifier counts only if {@code setsPassword}; then null takes the password away
   */
  record AlterUser(
      String name,
      @Nullable Boolean superuser,
      boolean setsPassword,
      User.@Nullable Verifier verifier)
      implements Definition {}

  record ChangeProfile(String user, ProfileChange change) implements Definition {}

  /** Gives a role a limit, or with null removes it. */
  @Since(5)
  record SetLimit(String user, Limit kind, @Nullable Integer value) implements Definition {}

  /**
   * Sets a comment, or removes it if its text is empty.
   *
   * @param name what the thing was called, as in a {@link Grant}
   */
  record SetComment(Securable thing, String name, Comment comment) implements Definition {}

  /**
   * Asks for an advisory lock for one of the sender's sessions. Its id is this entry's index.
   *
   * @param queues whether to wait in turn for a lock that is held, in place of {@code TABLE_BUSY}
   */
  record TakeAdvisoryLock(AdvisoryLock.Key key, boolean shared, int pid, boolean queues)
      implements Command {}

  /** Gives up those of some advisory locks, or places in their queues, that still exist. */
  record ReleaseAdvisoryLocks(List<Long> ids) implements Command {}

  /** Drops users with their rights, and rolls back their writes. */
  record DropUsers(List<String> names, boolean ifExists) implements Definition {}

  /**
   * Gives or takes rights. A write that loses the right to one of its tables is rolled back.
   *
   * @param names what the things were called, since a dropped view's id may pass to another
   */
  record Grant(
      boolean revoke,
      List<Right> rights,
      List<Securable> things,
      List<String> users,
      @Since(2) Map<Securable, String> names)
      implements Definition {}

  /**
   * Gives a thing to another user.
   *
   * @param names as in a {@link Grant}
   */
  record SetOwner(Securable thing, String owner, @Since(2) Map<Securable, String> names)
      implements Definition {}

  /** For each shard of a table, lets go of the stages of the changes up to a delta. */
  record Release(int table, long[] through) implements Command {}

  /** The releases of many tables. */
  record ReleaseAll(List<Release> releases) implements Command {}

  /**
   * Sets how long a table's history stays hot, and how long it is kept; null is for ever.
   *
   * @param leavesHot ignores {@code hotFor}, and leaves that policy as it is
   * @param leavesRetain the same for {@code retainFor}
   * @param passesTags the opposite of {@code keep_between_tags}; null leaves that as it is
   * @param readLease the table's {@code read_lease}; zero is none, and null leaves it as it is
   * @param expectEvery the same for {@code expect_every}
   */
  record SetPolicies(
      int table,
      @Nullable Age hotFor,
      @Nullable Age retainFor,
      @Since(2) boolean leavesHot,
      @Since(2) boolean leavesRetain,
      @Since(3) @Nullable Boolean passesTags,
      @Since(5) @Nullable Duration readLease,
      @Since(5) @Nullable Duration expectEvery)
      implements Definition {
    public static SetPolicies ofReadLease(int table, Duration length) {
      return new SetPolicies(table, null, null, true, true, null, length, null);
    }

    public static SetPolicies ofExpectEvery(int table, Duration span) {
      return new SetPolicies(table, null, null, true, true, null, null, span);
    }

    public SetPolicies(
        int table,
        @Nullable Age hotFor,
        @Nullable Age retainFor,
        boolean leavesHot,
        boolean leavesRetain,
        @Nullable Boolean passesTags) {
      this(table, hotFor, retainFor, leavesHot, leavesRetain, passesTags, null, null);
    }

    public SetPolicies(int table, @Nullable Age hotFor, @Nullable Age retainFor) {
      this(table, hotFor, retainFor, false, false, null);
    }
  }

  /**
   * Makes a table's deltas before {@code floor} unreadable. A floor never falls.
   *
   * @param byPolicy the {@code retain_history} that the floor follows from, if any; {@code
   *     ROLLED_BACK} unless the table still has it. The history is then stored until a {@link
   *     LetGo}.
   * @param overdue the consumers that the policy passes because they are beyond their bounds
   */
  record RaiseFloor(
      int table, long floor, @Since(2) @Nullable Age byPolicy, @Since(3) List<String> overdue)
      implements Definition {
    public RaiseFloor(int table, long floor, @Nullable Age byPolicy) {
      this(table, floor, byPolicy, List.of());
    }

    public RaiseFloor(int table, long floor) {
      this(table, floor, null);
    }
  }

  /**
   * Records verified cold files, in place of any that they cover, and raises the horizon to their
   * end. {@code ROLLED_BACK} unless the table is still in the epoch.
   */
  record Archive(int table, long epoch, ColdRange range) implements Command {}

  /**
   * Some files of a move that has too many for one entry. The last part has the effect of an {@link
   * Archive} of them all.
   *
   * @param move tells it from other moves of the epoch
   * @param before how many files its earlier parts had
   */
  record ArchivePart(Archive part, long move, int before, boolean isLast) implements Command {}

  /**
   * Gives up a table's history before {@code delta}, as far as that is below its floor and
   * untagged.
   */
  record LetGo(int table, long delta) implements Command {}

  /** Gives up the cold snapshot of a delta, so that its period becomes part of the next. */
  record DropSnapshot(int table, long delta) implements Command {}

  /** Gives up the moves of an epoch, if the table is still in it, so that their files can go. */
  record EndEpoch(int table, long epoch) implements Command {}

  /**
   * Puts verified listings in the place of a range's records of its files. {@code ROLLED_BACK}
   * unless the table is still in the epoch that they are named after, and has those files,
   * unmarked.
   */
  record ListFiles(int table, long epoch, long through, List<ColdListing> listings)
      implements Command {}

  /** Notes what a scrub found of the file at a place in a listing, if the table still has that. */
  record MarkListedFile(int table, String listing, int place, boolean damaged) implements Command {}

  /** Notes what a scrub found of a cold file or a listing, if the table still has its record. */
  record MarkColdFile(int table, String name, boolean damaged) implements Command {}

  /**
   * Records a mark that the sender is about to leave in the cold store.
   *
   * @param stored the index of the latest mark that it found there
   * @param place what identifies its data folder
   */
  record ClaimColdStore(long token, long stored, long place) implements Command {}

  /** Gives a shard new holders, if it still has the expected ones. */
  record Move(int table, int shard, List<String> expected, List<String> holders) {}

  /** Makes those of the moves that still apply and that name only members. */
  record Place(List<Move> moves) implements Command {}

  /** Notes which holders have fallen behind their shards' released changes, or have caught up. */
  @Since(5)
  record NoteArrears(List<Arrears> tables) implements Command {}

  @Since(5)
  record Arrears(int table, List<Standing> copies) {}

  @Since(5)
  record Standing(int shard, String holder, boolean isBehind) {}

  /**
   * Marks a run of a node as up or down. Down rolls back the writes that it opened or streams to.
   */
  record Mark(Boot boot, boolean up) implements Command {}

  /** Makes a gateway or an engine node a member. */
  record AddNode(Node node) implements Command {}

  /**
   * Asks for a node's copies to be moved away.
   *
   * @param unlessNeeded refuses if a table would lack a copy, or clients a gateway; false only in a
   *     log of format 1
   */
  record RetireNode(String name, @Since(2) boolean unlessNeeded) implements Command {
    public RetireNode(String name) {
      this(name, true);
    }
  }

  /** Raises the cluster's version, if every node last started with a release that has it. */
  record Upgrade(int version) implements Command {}

  /**
   * Forgets a node that holds no copy, and rolls back its writes.
   *
   * @param unlessSealer refuses while it has sealed a change that is not released; false only in a
   *     log of format 1
   */
  record RemoveNode(String name, @Since(2) boolean unlessSealer) implements Command {
    public RemoveNode(String name) {
      this(name, true);
    }
  }
}
