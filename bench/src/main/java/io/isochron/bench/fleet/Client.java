package io.isochron.bench.fleet;

import io.isochron.cli.client.ConnectionSettings;
import io.isochron.cli.client.Gateways;

/**
 * One of the machines that share the work.
 *
 * @param index from 0
 * @param streams how many connections it sends its share of one write on
 */
record Client(
    int index,
    int count,
    int streams,
    ConnectionSettings settings,
    Gateways gateways,
    Results results) {
  /** Whether this client is the one that does a job which only one may. */
  boolean owns(int job) {
    return ownerOf(job) == index;
  }

  int ownerOf(int job) {
    return job % count;
  }

  /** This client's part of a total. */
  int share(int total) {
    return (total + count - 1 - index) / count;
  }

  Link link(int turn) {
    return new Link(gateways, index + turn, Link.ANSWER);
  }
}
