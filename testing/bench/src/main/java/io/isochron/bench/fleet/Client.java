package io.isochron.bench.fleet;

import io.isochron.client.ConnectionSettings;
import io.isochron.client.Gateways;
import io.isochron.client.wire.Connections;

/**
 * One of the machines that share the work.
 *
 * @param index from 0
 * @param readers how many of the last clients make all reads and small commits and send no large
 *     write, or 0 if every client does everything
 * @param streams how many connections it sends its share of one write on
 */
record Client(
    int index,
    int count,
    int readers,
    int streams,
    ConnectionSettings settings,
    Gateways gateways,
    Connections connections,
    Results results) {
  /** Whether this client is the one that does a job which only one may. */
  boolean owns(int job) {
    return ownerOf(job) == index;
  }

  int ownerOf(int job) {
    return job % senders();
  }

  /** How many of the first clients send large writes. */
  int senders() {
    return count - readers;
  }

  boolean sends() {
    return index < senders();
  }

  /** Whether this client is the one that makes a table's small commits. */
  boolean commitsTo(int table) {
    return count - 1 - table % reading() == index;
  }

  /** This client's part of a total of reads or of their connections. */
  int share(int total) {
    int place = index - (count - reading());
    return place < 0 ? 0 : (total + reading() - 1 - place) / reading();
  }

  private int reading() {
    return readers == 0 ? count : readers;
  }

  Link link(int turn) {
    return new Link(gateways, index + turn);
  }
}
