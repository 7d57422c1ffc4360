package io.isochron.catalog.raft;

import io.isochron.catalog.member.Replica;

/**
 * A replica after one log entry, and the voters at that entry.
 *
 * @param seed a bootstrap or a recovery made it, and not a leader
 */
record Snapshot(Position position, Voters voters, boolean seed, Replica.Image replica) {}
