package io.isochron.torture;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The runs that {@code --case} names. */
enum Case {
  HALF_APPLIED(200_000, run -> new SlowEngines(run).halfApplied()),
  DRAIN(10_000_000, run -> new SlowEngines(run).drain()),
  GATEWAY_AT_COMMIT(0, run -> TimedFaults.play(run, TimedFaults::gatewayAtCommit)),
  JOINED_STREAM(0, run -> TimedFaults.play(run, TimedFaults::joinedStream)),
  TROUBLED_LOADS(200_000, TroubledLoads::play),
  CHECKED_LOADS(0, CheckedLoads::play),
  SEALER_WIPED(0, run -> TimedFaults.play(run, TimedFaults::sealerWiped)),
  DEPOSED_LEADER(0, run -> TimedFaults.play(run, TimedFaults::deposedLeader)),
  HISTORY_MOVES(0, HistoryMoves::play),
  MOVES(500_000, Moves::play),
  BURSTS(750_000, run -> new Bursts(run).play()),
  OVERLOAD(0, Endurance::overload),
  POWER_CUTS(0, PowerCuts::play),
  CUT_LINK(0, Endurance::cutLink),
  ZONE_LOST(0, ZoneLoss::play),
  MACHINE_LOST(0, AilingMachines::lose),
  LARGE_COPIES_LOST(1_000_000, AilingMachines::loseWhileLoading),
  MANY_TABLES_LOST(0, AilingMachines::loseUnderManyTables),
  NARROW_LINK(400_000, AilingMachines::narrowLink),
  MACHINE_FLAPS(0, AilingMachines::flap),
  MACHINE_CRAWLS(0, AilingMachines::crawl),
  PACKETS_LOST(0, AilingMachines::losePackets),
  SLOW_DISK(0, AilingMachines::slowDisks),
  MIGRATIONS(0, RandomFaults::migrations),
  RESHAPING(0, RandomFaults::reshaping),
  RECEIPTS(0, RandomFaults::receipts),
  BATCHES(0, RandomFaults::batches),
  LEASES(0, RandomFaults::leases),
  CONTENTION(0, RandomFaults::contention),
  SAFE_LOADS(0, RandomFaults::safeLoads),
  CATALOG_LOST(0, CatalogLoss::play),
  DEATH_AND_RESTART(0, run -> MemberFaults.play(run, MemberFaults::deathAndRestart)),
  LONG_ABSENCE(0, run -> MemberFaults.play(run, MemberFaults::longAbsence)),
  LOST_LEADER(0, run -> MemberFaults.play(run, MemberFaults::lostLeader)),
  SLOW_LEADER(0, run -> MemberFaults.play(run, MemberFaults::slowLeader)),
  REAL_ENGINES(0, RealEngines::play),
  STALLS(5_000_000, run -> new Stalls(run).measure()),
  REBUILD(10_000_000, Rebuild::measure);

  /** What a case does. */
  interface Body {
    void play(Run run) throws IOException, SQLException;
  }

  /** The size of its Kestrel table, if it has one. */
  final long rows;

  @SuppressWarnings("ImmutableEnumChecker") // No body has any state.
  final Body body;

  Case(long rows, Body body) {
    this.rows = rows;
    this.body = body;
  }

  static Case named(String name) {
    return Stream.of(values())
        .filter(each -> each.toString().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("the cases are " + List.of(values())));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
